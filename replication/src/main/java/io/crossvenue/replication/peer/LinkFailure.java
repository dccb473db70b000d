package io.crossvenue.replication.peer;

import io.crossvenue.replication.NextStep;
import java.util.List;

/** Why there is no link to a router. An operator should deal with the kinds in this order. */
record LinkFailure(Kind kind, String text) {
    static final String NOT_SERVING = "it is starting or recovering";
    static final String ITS_DISK_IS_EMPTY = "its disk is empty";
    static final String OWN_DISK_IS_EMPTY = "this router's disk is empty";
    static final String REPLACED = " has been replaced by the one at ";
    static final String RUNNING = " is already running at ";
    static final String OTHER_VERSION = "it speaks peer protocol ";

    /** What kind of step clears it. */
    enum Kind {
        REPLACED,
        SEAT_IN_USE,
        OTHER_RELEASE,
        MISCONFIGURED,
        UNREACHABLE,
        STARTING;

        String step(int self, List<Integer> routers) {
            return switch (this) {
                case REPLACED, SEAT_IN_USE -> NextStep.stopOneOfTwo(self);
                case OTHER_RELEASE -> NextStep.MATCH_RELEASES;
                case MISCONFIGURED -> NextStep.matchConfigurations(routers);
                case UNREACHABLE -> NextStep.start(routers);
                case STARTING -> NextStep.followStatusOf(routers);
            };
        }
    }

    /** A refusal is only words, so that routers of any release can read it. */
    static LinkFailure after(HelloReply helloReply) {
        String why = helloReply.accepts() ? NOT_SERVING : helloReply.refusal();
        if (List.of(NOT_SERVING, ITS_DISK_IS_EMPTY, OWN_DISK_IS_EMPTY).contains(why)) {
            return new LinkFailure(Kind.STARTING, why);
        } else if (why.contains(REPLACED)) {
            return new LinkFailure(Kind.REPLACED, why);
        } else if (why.contains(RUNNING)) {
            return new LinkFailure(Kind.SEAT_IN_USE, why);
        }
        return new LinkFailure(why.startsWith(OTHER_VERSION) ? Kind.OTHER_RELEASE : Kind.MISCONFIGURED, why);
    }
}
