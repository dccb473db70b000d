package io.crossvenue.api.fix;

/**
 * A request's place in the line of its order's requests.
 *
 * @param release lets the order's later requests start, since this one can no longer change it
 * @param done says that the request has been answered, which releases the slot too
 */
record RequestSlot(Runnable release, Runnable done) {
    /** The task runs once the request has been answered. */
    RequestSlot andOnceDone(Runnable task) {
        return new RequestSlot(release, () -> {
            task.run();
            done.run();
        });
    }
}
