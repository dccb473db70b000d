package io.crossvenue.platform;

/**
 * How the processors that this process may use have spent their time, in any one unit.
 *
 * @param others in other processes, except those of a low priority
 * @param stolen in which they had work, and a virtual machine's host did not run them
 */
public record ProcessorTimes(long own, long others, long stolen, long idle) {
    public static final ProcessorTimes UNKNOWN = new ProcessorTimes(0, 0, 0, 0);

    /** The kernel only samples these times, so a small difference can come out below zero. */
    public ProcessorTimes since(ProcessorTimes earlier) {
        return new ProcessorTimes(
                Math.max(0, own - earlier.own),
                Math.max(0, others - earlier.others),
                Math.max(0, stolen - earlier.stolen),
                Math.max(0, idle - earlier.idle));
    }

    public long total() {
        return own + others + stolen + idle;
    }
}
