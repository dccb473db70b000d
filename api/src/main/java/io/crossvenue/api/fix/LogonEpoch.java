package io.crossvenue.api.fix;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.order.FixOrigin;
import io.crossvenue.core.session.SessionEpoch;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Gives a connection's calls their epoch, and raises it when a final answer must leave an unanswered call behind. */
final class LogonEpoch {
    private final Consumer<String> superseded;
    private final BooleanSupplier keyValid;
    private SessionEpoch current;
    /** A call with the current epoch has gone unanswered, and may still reach a leader. */
    private boolean inDoubt;

    /** @param superseded ends the session, for the reason given, once a shard has seen a later Logon */
    LogonEpoch(SessionEpoch first, Consumer<String> superseded, BooleanSupplier keyValid) {
        this.keyValid = keyValid;
        current = first;
        this.superseded = superseded;
    }

    static Refusal keyRevoked() {
        return new Refusal(Refusal.Kind.NOT_ALLOWED, "the key has been revoked");
    }

    FixOrigin.SessionLogon logon() {
        return new FixOrigin.SessionLogon(current.session().senderCompId(), current.logon());
    }

    /** It leaves the earlier Logons' calls behind, and none of this connection's. */
    SessionEpoch first() {
        return new SessionEpoch(current.session(), current.logon(), 0);
    }

    /** Makes a call whose answer must hold against all of the session's earlier calls. */
    <T> CompletableFuture<T> callAfterAll(Function<SessionEpoch, CompletableFuture<T>> call) {
        if (inDoubt) {
            current = current.raised();
            inDoubt = false;
        }
        return call(call);
    }

    /** A call that only this connection's own raise has overtaken is made again, since it saved nothing. */
    <T> CompletableFuture<T> call(Function<SessionEpoch, CompletableFuture<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        attempt(call, result);
        return result;
    }

    @SuppressWarnings("FutureReturnValueIgnored")
    private <T> void attempt(Function<SessionEpoch, CompletableFuture<T>> call, CompletableFuture<T> result) {
        // A search or a repeat can outlast its session, and so the key.
        if (!keyValid.getAsBoolean()) {
            result.completeExceptionally(keyRevoked());
            return;
        }
        SessionEpoch used = current;
        // Unlike whenComplete, handle gives a failure no stack trace, and a flood is mostly refusals.
        call.apply(used).handle((answer, failure) -> {
            if (failure == null) {
                return result.complete(answer);
            }
            Refusal refusal = ClusterRequests.refusalIn(failure);
            if (refusal.code() != RefusalCode.SUPERSEDED) {
                inDoubt |= refusal.kind() == Refusal.Kind.OUTCOME_UNKNOWN && used.equals(current);
            } else if (used.equals(current)) {
                superseded.accept(refusal.detail() + "; log on again");
            } else {
                attempt(call, result);
                return false;
            }
            return result.completeExceptionally(refusal);
        });
    }
}
