package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Numbered places, each with an open order or nothing. They are in pages that are copied
 * when first written after an {@link OrderImage} is taken, so that costs next to nothing. The slot freed last is used first, which
 * keeps short-lived orders to few pages.
 */
final class OrderSlots {
    static final int PAGE = 512;

    private @Nullable Order[][] pages;
    private boolean[] owned;
    private int[] free;
    private int freeCount;
    private int used;

    OrderSlots() {
        pages = new Order[0][];
        owned = new boolean[0];
        free = new int[PAGE];
    }

    OrderSlots(OrderSlots other) {
        pages = other.share();
        owned = new boolean[pages.length];
        free = other.free.clone();
        freeCount = other.freeCount;
        used = other.used;
    }

    Order get(int slot) {
        return Objects.requireNonNull(pages[slot / PAGE][slot % PAGE]);
    }

    /** An empty slot. */
    int take() {
        if (freeCount > 0) {
            return free[--freeCount];
        }
        if (used == pages.length * PAGE) {
            pages = Arrays.copyOf(pages, pages.length + 1);
            pages[pages.length - 1] = new Order[PAGE];
            owned = Arrays.copyOf(owned, pages.length);
        }
        return used++;
    }

    void set(int slot, @Nullable Order order) {
        int page = slot / PAGE;
        if (!owned[page]) {
            pages[page] = pages[page].clone();
            owned[page] = true;
        }
        pages[page][slot % PAGE] = order;
    }

    void release(int slot) {
        set(slot, null);
        if (freeCount == free.length) {
            free = Arrays.copyOf(free, 2 * freeCount);
        }
        free[freeCount++] = slot;
    }

    /** The pages as they are now, which will not change. */
    @Nullable
    Order[][] share() {
        Arrays.fill(owned, false);
        return pages.clone();
    }
}
