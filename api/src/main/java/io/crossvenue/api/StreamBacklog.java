package io.crossvenue.api;

/** The memory that one stream's unread orders or frames take. It counts towards a budget for its reader, and one for all readers. */
public final class StreamBacklog {
    private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

    private final ByteBudget budget;
    private final String reader;
    private long charged;

    public StreamBacklog(ByteBudget budget, String reader) {
        this.budget = budget;
        this.reader = reader;
    }

    /** For all the streams of one port. */
    public static ByteBudget newBudget() {
        return new ByteBudget(HEAP_BYTES / 8, HEAP_BYTES / 32);
    }

    /**
     * Returns false if the stream must end. Only other streams' bytes count against its budget, so one stream alone can
     * always take a page from each shard.
     */
    public boolean mayHold(long bytes) {
        if (bytes == charged) {
            return true;
        } else if (bytes < charged) {
            budget.refund(reader, charged - bytes);
        } else {
            release();
            if (bytes > HEAP_BYTES / 8 || !budget.charge(reader, bytes)) {
                return false;
            }
        }
        charged = bytes;
        return true;
    }

    public void release() {
        budget.refund(reader, charged);
        charged = 0;
    }
}
