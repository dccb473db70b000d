package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Event.SmallPush;
import io.crossvenue.outside.record.Execution;
import io.crossvenue.outside.record.OrderView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A program that keeps adding up small updates has the same order as one that reads it whole. */
final class SmallUpdateChecks {
    private SmallUpdateChecks() {}

    static void addUp(History history, Tally tally) {
        Set<String> listeners =
                history.all(SmallPush.class).stream().map(SmallPush::trader).collect(Collectors.toSet());
        for (OrderHistory order : history.entered()) {
            if (listeners.contains(order.intent.trader())) {
                addUp(order, tally);
            }
        }
    }

    private static void addUp(OrderHistory order, Tally tally) {
        List<Execution> fills = new ArrayList<>();
        List<Execution> corrections = new ArrayList<>();
        long version = 0;
        int connection = 0;
        boolean ended = false;
        for (SmallPush push : order.smallPushes) {
            OrderView small = push.order();
            // A correction to a final order may bring all its trades again.
            boolean again =
                    ended && !small.corrections().isEmpty() && small.fillsBefore() + small.correctionsBefore() == 0;
            if (push.connection() != connection || again) {
                fills.clear();
                corrections.clear();
            }
            tally.expect(small.version() >= version, "went back", push, version);
            tally.expect(
                    small.fillsBefore() == fills.size() && small.correctionsBefore() == corrections.size(),
                    "skipped or repeated a trade on one connection",
                    push,
                    fills,
                    corrections);
            fills.addAll(small.fills());
            corrections.addAll(small.corrections());
            version = small.version();
            connection = push.connection();
            ended = small.ended();
            order.sightings.stream()
                    .map(Sighting::order)
                    .filter(whole -> whole.version() == small.version())
                    .findFirst()
                    .ifPresent(whole -> tally.expect(
                            state(whole).equals(state(small))
                                    && whole.fills().equals(fills)
                                    && whole.corrections().equals(corrections),
                            "does not add up to the whole order",
                            push,
                            whole));
        }
        if (order.closing != null) {
            tally.expect(version >= order.closing.version(), "its last state never came", order, version);
        }
    }

    private static List<?> state(OrderView view) {
        return Arrays.asList(
                view.status(), view.reason(), view.size(), view.limit(), view.amending(), view.filled(), view.traded());
    }
}
