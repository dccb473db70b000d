package io.crossvenue.server;

import io.crossvenue.config.ClusterInit;
import io.crossvenue.config.RouterConfig;
import io.crossvenue.config.RouterEntry;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Creates a new cluster's data folders and certificates, once.")
@SuppressWarnings("NullAway.Init")
final class InitCommand implements Callable<Integer> {
    @Spec
    CommandSpec spec;

    @Option(names = "--config", required = true, paramLabel = "F", description = "The cluster's file.")
    Path file;

    @Option(
            names = "--out",
            paramLabel = "D",
            description = "For separate machines: write a folder for each router here, to copy over.")
    @Nullable
    Path out;

    @Option(
            names = "--renew",
            description = "Only issue new certificates, for the addresses now in the file. Data is not touched.")
    boolean renew;

    @Override
    public Integer call() {
        RouterConfig config = RouterConfig.read(file);
        ClusterInit init = new ClusterInit(config, out);
        PrintWriter print = spec.commandLine().getOut();
        if (renew) {
            init.renew();
            print.println("Issued new certificates. Each router takes up its own when it next starts.");
            return 0;
        }
        init.create(created -> show(config, init, created, print));
        return 0;
    }

    private void show(RouterConfig config, ClusterInit init, ClusterInit.Result created, PrintWriter print) {
        print.println("Created cluster " + created.identity() + ".");
        for (int id = 0; id < config.routers().size(); id++) {
            print.println("  router " + id + ": " + init.dataDir(id) + (out == null ? "" : copyTo(config, id)));
        }
        if (config.usesTls()) {
            print.println("Clients must trust " + init.credentials().authority() + ".");
            print.println("Keep ca.key, beside it, off the routers: it can admit a machine to the cluster.");
        }
        print.println();
        print.println("The key of 'operator' is shown only now:");
        print.println(created.operatorKey());
        if (print.checkError()) {
            throw new IllegalStateException(
                    "the operator's key could not be shown, so no cluster was made. Run init again");
        }
    }

    private static String copyTo(RouterConfig config, int id) {
        RouterEntry router = config.routers().get(id);
        return ", to copy to " + router.peer().host() + ":" + router.dataDir();
    }
}
