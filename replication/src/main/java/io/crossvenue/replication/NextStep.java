package io.crossvenue.replication;

import java.util.Collection;
import java.util.stream.Collectors;

/** The one step that ends a status which needs an operator. The runbook has a row for each. */
public final class NextStep {
    public static final String RESTORE_A_BACKUP =
            "stop the routers, restore the newest backup of each data folder, and start them";
    public static final String FREE_THE_DISK = "make room on this router's disk, or repair it";
    public static final String MATCH_RELEASES = "stop the routers of the older release, upgrade them, and start them";
    public static final String CHOOSE_A_HISTORY =
            "choose the history to keep, stop all routers of the other, and move their data folders aside";
    private static final String NEXT = ". Next: ";
    private static final String ACCEPT_LOSS = " --accept-loss";
    private static final String HOW_TO_START =
            " (on an empty data folder if the old one is lost), or mend the network in between";

    private NextStep() {}

    static boolean isIn(String waitingFor) {
        return waitingFor.contains(NEXT);
    }

    public static String after(String waitingFor, String step) {
        return waitingFor + NEXT + step;
    }

    /** The command comes last, so that whoever shows the status can add options to it. */
    public static String acceptLoss(int self) {
        return "if there is no newer disk to put back, run on this router's machine: crossvenue admin vouch " + self
                + ACCEPT_LOSS;
    }

    public static boolean endsWithVouching(String waitingFor) {
        return waitingFor.endsWith(ACCEPT_LOSS);
    }

    public static String start(Collection<Integer> routers) {
        return "start " + named(routers) + HOW_TO_START;
    }

    /** Names the last resort, if the step is to start routers. It spells no command, since a script might run that. */
    public static String orGoOnWithout(String waitingFor) {
        return waitingFor.endsWith(HOW_TO_START)
                ? waitingFor + ". Only if neither can be done, see the runbook on 'vouch --without'"
                : waitingFor;
    }

    public static String followStatusOf(Collection<Integer> routers) {
        return "follow the status of " + named(routers);
    }

    public static String emptyTheFolder(int self) {
        return "stop router " + self + ", move its data folder aside, and start it on an empty one";
    }

    public static String stopOneOfTwo(int self) {
        return "stop whichever of the two machines should not be router " + self;
    }

    public static String matchConfigurations(Collection<Integer> routers) {
        return "give this router and " + named(routers) + " the same cluster's configuration and data folders";
    }

    private static String named(Collection<Integer> routers) {
        return routers.stream().map(router -> "router " + router).collect(Collectors.joining(" and "));
    }
}
