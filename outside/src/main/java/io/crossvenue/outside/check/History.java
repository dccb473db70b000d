package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event;
import io.crossvenue.outside.record.Event.Amendment;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.Event.Fix;
import io.crossvenue.outside.record.Event.Intent;
import io.crossvenue.outside.record.Event.Listing;
import io.crossvenue.outside.record.Event.Push;
import io.crossvenue.outside.record.Event.SmallPush;
import io.crossvenue.outside.record.Json;
import io.crossvenue.outside.record.OrderView;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The client's record, gathered by order and joined with the venues' records. */
public final class History {
    final VenueRecords venues = new VenueRecords();
    final long clockSlack;
    private final List<Event> events = new ArrayList<>();
    private final Map<String, OrderHistory> orders = new LinkedHashMap<>();

    private History(long clockSlack) {
        this.clockSlack = clockSlack;
    }

    public static History read(List<Path> records, List<Path> venueRecords, long clockSlack) throws IOException {
        History history = new History(clockSlack);
        for (Path file : venueRecords) {
            history.venues.read(file);
        }
        for (Path file : records) {
            Json.readLines(file, Event.class, history::add);
        }
        for (OrderHistory order : history.orders()) {
            order.orderIds().forEach(id -> order.children.addAll(history.venues.of(id)));
        }
        if (history.orders().stream().allMatch(order -> order.venueFills().isEmpty())) {
            throw new IOException("By these records none of the client's orders traded, so they prove nothing");
        }
        return history;
    }

    public String summary() {
        return "%,d orders sent, %,d entered, %,d HTTP calls, %,d stream messages, %,d FIX messages; %,d children of the whole desk"
                .formatted(
                        orders.size(),
                        entered().size(),
                        all(Call.class).size(),
                        all(Push.class).size(),
                        all(Fix.class).size(),
                        venues.children.size());
    }

    Collection<OrderHistory> orders() {
        return orders.values();
    }

    List<OrderHistory> entered() {
        return orders().stream().filter(OrderHistory::entered).toList();
    }

    List<OrderHistory> ordersOf(String trader) {
        return orders().stream()
                .filter(order -> order.intent.trader().equals(trader))
                .toList();
    }

    Optional<OrderHistory> order(String clientOrderId) {
        return Optional.ofNullable(orders.get(clientOrderId));
    }

    <T extends Event> List<T> all(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }

    List<Call> calls(Action action) {
        return all(Call.class).stream().filter(call -> call.action() == action).toList();
    }

    boolean routing(Sighting seen) {
        return seen.order().routing(seen.heard() + clockSlack);
    }

    /** The traders that any of these was done to. */
    Set<String> subjectsOf(Action... actions) {
        return Stream.of(actions)
                .flatMap(action -> calls(action).stream())
                .map(Call::subject)
                .collect(Collectors.toSet());
    }

    private void add(Event event) {
        events.add(event);
        if (event instanceof Intent intent) {
            orders.put(intent.terms().clientOrderId(), new OrderHistory(intent));
        } else if (event instanceof Amendment amendment) {
            order(amendment.clientOrderId()).ifPresent(order -> order.amendments.add(amendment));
        } else if (event instanceof Call call) {
            order(call.subject()).ifPresent(order -> order.calls.add(call));
            Optional.ofNullable(call.order()).ifPresent(view -> see(call.sent(), call.t(), view));
        } else if (event instanceof Push push) {
            see(Sighting.PUSHED, push.t(), push.order());
        } else if (event instanceof SmallPush push) {
            order(push.order().clientOrderId()).ifPresent(order -> order.smallPushes.add(push));
        } else if (event instanceof Fix fix) {
            order(fix.clientOrderId()).ifPresent(order -> (fix.outgoing() ? order.fixSent : order.fixHeard).add(fix));
        } else if (event instanceof Listing listing) {
            for (OrderView view : listing.orders()) {
                see(listing.sent(), listing.t(), view);
                if (listing.closing()) {
                    order(view.clientOrderId()).ifPresent(order -> order.closing = view);
                }
            }
        }
    }

    private void see(long asked, long heard, OrderView view) {
        order(view.clientOrderId()).ifPresent(order -> order.sightings.add(new Sighting(asked, heard, view)));
    }
}
