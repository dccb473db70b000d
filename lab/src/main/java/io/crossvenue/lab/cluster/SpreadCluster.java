package io.crossvenue.lab.cluster;

import static io.crossvenue.platform.ShellWords.quoted;

import io.crossvenue.lab.audit.Audit;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.platform.Address;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A scenario's cluster on separate machines. This class writes its files and starts nothing. */
public final class SpreadCluster implements Addresses {
    private static final int PORTS_PER_PROCESS = 3;
    private static final int PORT_MAX = 65_535;

    private final Scenario scenario;
    private final List<String> routerHosts;
    private final List<String> venueHosts;
    private int nextPort;

    /** A process to start, as the arguments of {@code crossvenue}. */
    public record Start(String host, String arguments) {}

    /** There is a host for each router. The venues are dealt out over theirs. */
    public SpreadCluster(Scenario scenario, List<String> routerHosts, List<String> venueHosts, int firstPort) {
        int routers = scenario.cluster().routers();
        int firstPortMax =
                PORT_MAX + 1 - PORTS_PER_PROCESS * (routers + scenario.venues().size());
        if (routerHosts.size() != routers) {
            throw new IllegalArgumentException("the scenario has " + routers + " routers, and " + routerHosts.size()
                    + " hosts were named for them. Name one for each, or change cluster.routers");
        } else if (venueHosts.isEmpty()) {
            throw new IllegalArgumentException("the venues need a host");
        } else if (firstPort < 1 || firstPort > firstPortMax) {
            throw new IllegalArgumentException("the first port must be from 1 to " + firstPortMax);
        }
        this.scenario = scenario;
        this.routerHosts = routerHosts.stream().map(SpreadCluster::checked).toList();
        this.venueHosts = venueHosts.stream().map(SpreadCluster::checked).toList();
        nextPort = firstPort;
    }

    /** Returns the host as a URL has it, which puts an IPv6 address in brackets. */
    private static String checked(String host) {
        String refusal = "'" + host + "' is no host. Give a name or an IP address, with no port, scheme or '_'";
        try {
            String parsed = new URI("http", host, null, null).getHost();
            if (host.equals(parsed) || ("[" + host + "]").equals(parsed)) {
                return parsed;
            }
            throw new IllegalArgumentException(refusal);
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(refusal, e);
        }
    }

    /** Creates the cluster in a new folder, which must have the same path on every machine. */
    public List<Start> writeTo(Path root) throws IOException {
        if (Files.exists(root)) {
            throw new IllegalArgumentException(root + " exists; choose a new folder");
        }
        try (ClusterFolder folder = new ClusterFolder(root, false)) {
            ScenarioConfigs written = ScenarioConfigs.write(scenario, folder, this, Long.MAX_VALUE);
            written.writeLoadConfig(folder);
            return starts(folder, written);
        } catch (RuntimeException refused) {
            Folders.delete(root);
            throw refused;
        }
    }

    private List<Start> starts(ClusterFolder folder, ScenarioConfigs written) {
        List<Start> starts = new ArrayList<>();
        written.venues()
                .forEach(venue -> starts.add(new Start(
                        venue.fix().host(),
                        "venue --config " + quoted(ScenarioConfigs.venueFile(folder, venue.name())))));
        for (int id = 0; id < routerHosts.size(); id++) {
            starts.add(
                    new Start(routerHosts.get(id), "router --config " + quoted(written.routersFile()) + " --id " + id));
        }
        int parts = Loads.processesFor(scenario);
        for (int part = 0; part < parts; part++) {
            String share = " --parts %d --part %d --record %s --start-at TIME"
                    .formatted(parts, part, quoted(folder.root().resolve(Audit.CLIENT_RECORD + "." + part)));
            starts.add(new Start("any", "load --config " + quoted(folder.loadConfig()) + (parts == 1 ? "" : share)));
        }
        return starts;
    }

    @Override
    public Address forRouter(int id) {
        return Address.parse(routerHosts.get(id) + ":" + nextPort++);
    }

    @Override
    public Address forVenue(int index) {
        return Address.parse(venueHosts.get(index % venueHosts.size()) + ":" + nextPort++);
    }
}
