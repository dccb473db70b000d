package io.crossvenue.virtual;

/**
 * The speed of a world. Computing takes no time at all.
 *
 * @param network one way, between any two processes
 * @param handoff from one thread to a loop
 * @param worker from one thread to a worker
 * @param sync of a file or folder, unless its disk was slowed
 * @param splitShare the chance that a write arrives in more than one piece
 */
public record Conditions(Delay network, Delay handoff, Delay worker, Delay sync, double splitShare) {
    /** Idle machines in one rack, with fast disks. */
    public static final Conditions CALM = new Conditions(
            Delay.micros(30, 90), Delay.micros(5, 30), Delay.micros(10, 60), Delay.micros(120, 300), 0.05);
}
