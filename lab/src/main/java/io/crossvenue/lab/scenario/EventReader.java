package io.crossvenue.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venue.config.VenueEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Reads a scenario's {@code events}, and checks that what they name exists. */
final class EventReader {
    private static final String KINDS =
            "burst, rate, jump, faults, settings, listing, close, resolve, clockSkew, kill, stop, pause, cut, isolate, "
                    + "venueIsolate, slowLinks, slowDisk, venueCut, venueStall, venueHalt, resend, feedGap, feedFreeze, phantom, "
                    + "cancelByHand, placement, addShard";

    private final Scenario scenario;
    private final Outline outline;
    private final Binder binder;

    EventReader(Scenario scenario, Outline outline) {
        this.scenario = scenario;
        this.outline = outline;
        this.binder = new Binder(outline);
    }

    /** In order of time, and then of the file. */
    List<ScenarioEvent> read(JsonNode list) {
        check(list.isArray() || list.isMissingNode(), "events", "must be a list");
        List<ScenarioEvent> events = new ArrayList<>();
        for (JsonNode item : list) {
            String path = "events." + events.size();
            check(item.isObject(), path, "must be a map with atSec and do");
            events.add(event(item.deepCopy(), path));
        }
        events.sort(Comparator.comparingDouble(ScenarioEvent::atSec));
        return List.copyOf(events);
    }

    private ScenarioEvent event(ObjectNode item, String path) {
        double atSec = item.path("atSec").asDouble(-1);
        check(atSec >= 0 && atSec <= 1e7, path + ".atSec", "must be a number of seconds, from 0");
        checkName(item, path, "contract", "C", scenario.contracts());
        checkName(item, path, "trader", "T", scenario.traders());
        return switch (item.path("do").asText()) {
            case "burst" -> binder.bind(item.without("do"), path, ScenarioEvent.Burst.class);
            case "rate" -> binder.bind(item.without("do"), path, ScenarioEvent.Rate.class);
            case "kill", "stop", "pause", "cut", "isolate", "venueIsolate", "clockSkew", "slowLinks", "slowDisk" ->
                atRouters(item, path);
            case "addShard" -> binder.bind(item.without("do"), path, ScenarioEvent.AddShard.class);
            case "placement" -> place(item, path);
            case "jump", "close" -> {
                check(!item.has("venue"), path + ".venue", "is not a key of this event, which is at every venue");
                yield atVenues(atSec, ScenarioEvent.ALL, item, path);
            }
            case "resolve" -> atVenues(atSec, item.path("venue").asText(ScenarioEvent.ALL), item, path);
            case "faults",
                    "settings",
                    "listing",
                    "venueCut",
                    "venueStall",
                    "venueHalt",
                    "resend",
                    "feedGap",
                    "feedFreeze",
                    "phantom",
                    "cancelByHand" -> atVenues(atSec, item.path("venue").asText(), item, path);
            default -> throw outline.complaint(path + ".do", path + ".do must be one of " + KINDS);
        };
    }

    private ScenarioEvent atRouters(ObjectNode item, String path) {
        ScenarioEvent.AtRouters event = binder.bind(item, path, ScenarioEvent.AtRouters.class);
        check(event.fault() != ScenarioEvent.Fault.CLOCK_SKEW || item.has("ms"), path + ".ms", "is missing");
        int routers = scenario.cluster().routers();
        checkRouters(path + ".target", event.target(), event.routers(routers, role -> List.of()));
        checkRouters(path + ".from", event.from(), event.farEnds(routers, role -> List.of()));
        check(
                !event.from().equals(event.target())
                        || event.from().size() > 1
                        || event.from().contains(ScenarioEvent.ALL),
                path + ".from",
                "must be another router than the target");
        return event;
    }

    private ScenarioEvent place(ObjectNode item, String path) {
        ScenarioEvent.Place event = binder.bind(item.without("do"), path, ScenarioEvent.Place.class);
        Scenario.Cluster cluster = scenario.cluster();
        check(
                event.add().stream()
                        .allMatch(
                                router -> router != null && router >= cluster.founders() && router < cluster.routers()),
                path + ".add",
                "must name spare routers, which are the last of the cluster's");
        return event;
    }

    private void checkRouters(String path, List<String> words, List<Integer> numbers) {
        int routers = scenario.cluster().routers();
        check(
                numbers.stream().allMatch(router -> router < routers),
                path,
                "must be below " + routers + ", the number of routers");
        check(
                words.stream()
                        .filter(word -> word.startsWith(ScenarioEvent.AtRouters.ZONE))
                        .allMatch(zone ->
                                !scenario.cluster().routersIn(zone, routers).isEmpty()),
                path,
                "must be one of the cluster's " + scenario.cluster().zones() + " zones, which are numbered from 0");
        check(
                !words.contains(ScenarioEvent.AtRouters.FOLLOWER)
                        || scenario.cluster().replicasOfEachShard() > 1,
                path,
                "cannot be follower when a shard has one replica");
    }

    private ScenarioEvent atVenues(double atSec, String venue, ObjectNode item, String path) {
        check(
                venue.equals(ScenarioEvent.ALL) || scenario.venues().containsKey(venue),
                path + ".venue",
                "must be all or one of " + String.join(", ", scenario.venueNames()));
        check(!item.has("perSec"), path + ".perSec", "is not a key of this event");
        return new ScenarioEvent.AtVenues(atSec, venue, binder.bind(item, path, VenueEvent.class));
    }

    private void checkName(ObjectNode item, String path, String key, String letter, int count) {
        String name = item.path(key).asText(letter + 0);
        check(
                name.matches(letter + "(0|[1-9][0-9]{0,8})") && Integer.parseInt(name.substring(1)) < count,
                path + "." + key,
                "must be from " + letter + "0 to " + letter + (count - 1) + ", not " + name);
    }

    private void check(boolean holds, String path, String otherwise) {
        if (!holds) {
            throw outline.complaint(path, path + " " + otherwise);
        }
    }
}
