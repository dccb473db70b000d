package io.crossvenue.core;

/** A request that was not carried out, with a message for whoever made it. */
public class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final RefusalCode code;

    public Refusal(RefusalCode code, String detail) {
        super(detail, null, false, false);
        this.code = code;
    }

    /** For a cause that a caller's program has no need to tell from others of its kind. */
    public Refusal(Kind kind, String detail) {
        this(RefusalCode.general(kind), detail);
    }

    /** Refuses as {@code INVALID} unless the condition holds. */
    public static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new Refusal(Kind.INVALID, otherwise);
        }
    }

    public RefusalCode code() {
        return code;
    }

    public Kind kind() {
        return code.kind();
    }

    public String detail() {
        return String.valueOf(getMessage());
    }

    /** All but {@code OUTCOME_UNKNOWN} mean that this attempt saved nothing. */
    public enum Kind {
        INVALID,
        NOT_FOUND,
        /** The same id with other terms, or a change that the order's state rules out. */
        CONFLICT,
        /** It was held up, and would undo a later change. */
        OVERTAKEN,
        /** A risk limit, the kill switch or a closed contract. */
        NOT_ALLOWED,
        /** The trader's message rate. */
        TOO_FAST,
        /** The shard is flooded, so no router would take the submit now. It was not looked at, and may be a repeat. */
        FLOODED,
        /** No leader, no venue contact, or no capacity. */
        UNAVAILABLE,
        /** It may have been saved. Repeating it is safe. */
        OUTCOME_UNKNOWN,
        /** A submit's {@code enterBy} has passed. No copy of it has become an order, and none ever will. */
        NEVER_ENTERED,
        /** No order can come of this submit now, but one that it made may have been lost, or removed for its age. */
        FORGOTTEN,
        /** No order has this key now, but one that the cluster has lost may have had it. */
        MAY_BE_LOST
    }
}
