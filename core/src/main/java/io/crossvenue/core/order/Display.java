package io.crossvenue.core.order;

/** How much more of an iceberg or a sliced order may rest at the venues, and when that is worth a child. */
public final class Display {
    /** Slices that do not fill each rest in a child of their own. Past so many children, they are gathered into larger ones. */
    private static final int CHILDREN_UNGATHERED = 16;

    private static final int GATHERED_SHARE_DIVISOR = 4;

    private Display() {}

    /** The largest resting child that keeps the order within its {@code displaySize}. An unknown child counts whole. */
    public static long room(Order order) {
        long most = order.terms().options().extra().displaySize();
        return most == 0 ? Long.MAX_VALUE : Math.max(0, most - shown(order));
    }

    /** An iceberg is refilled once half of it has filled, so that small fills do not each cost a message. */
    static long worthResting(Order order, long free) {
        long size = Math.min(free, room(order));
        if (size < Math.min(free, order.terms().options().extra().displaySize() / 2)) {
            return 0;
        }
        boolean gathers = order.releasedSize() < order.terms().size()
                && order.unsettledChildren().size() >= CHILDREN_UNGATHERED;
        return gathers && size < shown(order) / GATHERED_SHARE_DIVISOR ? 0 : size;
    }

    private static long shown(Order order) {
        long size = 0;
        for (Child child : order.unsettledChildren()) {
            size += child.intent().resting() ? child.atRisk() : 0;
        }
        return size;
    }
}
