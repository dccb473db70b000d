package io.crossvenue.virtual;

import io.crossvenue.platform.LinkQuality;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A computer: its disk, its memory and its power. Processes come and go on it. */
public final class Machine {
    /** A machine appears once for each cut in force. */
    final List<Machine> cutsTo = new ArrayList<>();

    final Map<Machine, LinkQuality> qualityTo = new HashMap<>();

    private final World world;
    private final String name;
    private final Storage disk;
    private final Storage memory;
    private final List<VirtualHost> processes = new ArrayList<>();
    private boolean powered = true;
    private long heapBytes = 2L << 30;

    Machine(World world, String name) {
        this.world = world;
        this.name = name;
        disk = new Storage(world, false);
        memory = new Storage(world, true);
    }

    public String name() {
        return name;
    }

    public Storage disk() {
        return disk;
    }

    public Storage memory() {
        return memory;
    }

    /** Of each process on it. */
    public long heapBytes() {
        return heapBytes;
    }

    public void setHeapBytes(long bytes) {
        heapBytes = bytes;
    }

    /** A new process. Turns the power on if it was off. */
    public VirtualHost start() {
        if (!powered) {
            powered = true;
            world.virtualNetwork.retransmit();
        }
        processes.removeIf(process -> !process.alive());
        VirtualHost process = new VirtualHost(world, this);
        processes.add(process);
        return process;
    }

    /** Ends every process without a word to its peers, clears memory, and loses or tears what was not synced. */
    public void powerOff() {
        powered = false;
        processes.forEach(VirtualHost::kill);
        memory.erase();
        disk.cutPower();
    }

    /** Adds to the world's usual delay between the two, each way. It replaces what was set before. */
    public void setQualityTo(Machine other, LinkQuality quality) {
        qualityTo.put(other, quality);
        other.qualityTo.put(this, quality);
    }

    /** Whether neither way between the two is cut. */
    public boolean linkedTo(Machine other) {
        return !cutsTo.contains(other) && !other.cutsTo.contains(this);
    }

    public boolean powered() {
        return powered;
    }

    boolean reaches(Machine other) {
        return other.powered && (cutsTo.isEmpty() || !cutsTo.contains(other));
    }

    @Override
    public String toString() {
        return name;
    }
}
