package io.crossvenue.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLHandshakeException;

/** How one call has fared at each router, and so whether to give up, and with what reason. */
final class Attempts {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final List<String> routers;
    private final List<Result> latest;
    private final long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
    private String said = "";
    private String failure = "";

    private enum Result {
        UNTRIED,
        /** Another attempt would fail at once in the same way. */
        ABSENT,
        /** It may only be busy with a storm of traders. */
        SLOW_TO_CONNECT,
        REACHED
    }

    Attempts(List<String> routers) {
        this.routers = routers;
        latest = new ArrayList<>(Collections.nCopies(routers.size(), Result.UNTRIED));
    }

    /** The router answered, and may do better later. */
    void answered(int router, String trouble) {
        latest.set(router, Result.REACHED);
        said = trouble;
    }

    /** What answered is not what the call is for. */
    void absent(int router, String trouble) {
        latest.set(router, Result.ABSENT);
        failure = trouble;
    }

    /** Returns whether the request may have arrived. */
    boolean failed(int router, IOException cause) {
        if (cause instanceof SSLHandshakeException) {
            absent(
                    router,
                    "TLS with " + routers.get(router) + " failed; is --ca the cluster's authority? "
                            + cause.getMessage());
            return false;
        } else if (cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException) {
            latest.set(router, cause instanceof ConnectException ? Result.ABSENT : Result.SLOW_TO_CONNECT);
            failure = "cannot connect to " + String.join(" or ", routers);
            return false;
        }
        String trouble = routers.get(router) + " did not answer: " + cause.getMessage();
        answered(router, said.isEmpty() ? trouble : said);
        return true;
    }

    boolean allTried() {
        return !latest.contains(Result.UNTRIED);
    }

    /** However long the others took, each router gets its turn. */
    boolean exhausted() {
        return latest.stream().allMatch(Result.ABSENT::equals) || (allTried() && System.nanoTime() - deadlineNs > 0);
    }

    /** What a live router said tells more than that another is down. */
    String why() {
        return latest.contains(Result.REACHED) ? said : failure;
    }
}
