package io.crossvenue.router.call;

/**
 * A call on its way to a leader.
 *
 * @param by who is calling; empty if the call needs no key
 * @param deskRevision the revision against which the front checked that caller's key
 */
public record Ask(long id, String by, int deskRevision, Call call) {
    public static String service(int shard) {
        return "calls-" + shard;
    }
}
