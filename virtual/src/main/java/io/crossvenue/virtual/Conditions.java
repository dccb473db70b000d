package io.crossvenue.virtual;

/**
 * The speed of a world. Computing takes no time, except in long tasks.
 *
 * @param network one way, between any two processes
 * @param handoff from one thread to a loop
 * @param worker from one thread to a worker
 * @param sync of a file or folder, unless its disk was slowed
 * @param splitShare the chance that a write arrives in more than one piece
 * @param longTaskShare the chance that a task takes time while others wait. Above 0, a loop also does what a real one does
 *     between its tasks: it runs those that go first, and its connections can be polled.
 */
public record Conditions(
        Delay network, Delay handoff, Delay worker, Delay sync, double splitShare, double longTaskShare) {
    /** Idle machines in one rack, with fast disks. */
    public static final Conditions CALM = new Conditions(
            Delay.micros(30, 90), Delay.micros(5, 30), Delay.micros(10, 60), Delay.micros(120, 300), 0.05);

    public Conditions(Delay network, Delay handoff, Delay worker, Delay sync, double splitShare) {
        this(network, handoff, worker, sync, splitShare, 0);
    }

    boolean hasLongTasks() {
        return longTaskShare > 0;
    }
}
