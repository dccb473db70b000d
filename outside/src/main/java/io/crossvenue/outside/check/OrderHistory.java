package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Amendment;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.Event.Fix;
import io.crossvenue.outside.record.Event.Intent;
import io.crossvenue.outside.record.Event.SmallPush;
import io.crossvenue.outside.record.Execution;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that the client and the venues recorded about one order. */
final class OrderHistory {
    final Intent intent;
    final Terms terms;
    final List<Call> calls = new ArrayList<>();
    final List<Sighting> sightings = new ArrayList<>();
    final List<Fix> fixSent = new ArrayList<>();
    final List<Fix> fixHeard = new ArrayList<>();
    final List<VenueChild> children = new ArrayList<>();
    final List<Amendment> amendments = new ArrayList<>();
    final List<SmallPush> smallPushes = new ArrayList<>();

    /** The order in its trader's closing list. */
    @Nullable
    OrderView closing;

    OrderHistory(Intent intent) {
        this.intent = intent;
        terms = intent.terms();
    }

    Set<String> orderIds() {
        return Stream.concat(
                        sightings.stream().map(seen -> seen.order().orderId()),
                        reports().stream().map(report -> report.tag(37)))
                .collect(Collectors.toSet());
    }

    /** When the client first heard, by any way, that the order exists. */
    long acknowledgedAt() {
        return firstHeard(order -> true, report -> true);
    }

    long endHeardAt() {
        return firstHeard(OrderView::ended, Fix::reportsEnd);
    }

    long firstHeard(Predicate<OrderView> view, Predicate<Fix> report) {
        return Stream.concat(
                        sightings.stream()
                                .filter(seen -> view.test(seen.order()))
                                .map(Sighting::heard),
                        reports().stream().filter(report).map(Fix::t))
                .min(Comparator.naturalOrder())
                .orElse(VenueChild.NEVER);
    }

    boolean entered() {
        return acknowledgedAt() != VenueChild.NEVER;
    }

    boolean mayUse(String venue) {
        return terms.venues() == null || terms.venues().contains(venue);
    }

    long largestSize() {
        return amendments.stream().mapToLong(Amendment::size).reduce(terms.size(), Math::max);
    }

    List<Call> calls(Action action) {
        return calls.stream().filter(call -> call.action() == action).toList();
    }

    List<Sighting> askedAfter(long time) {
        return sightings.stream().filter(seen -> seen.asked() > time).toList();
    }

    List<Fix> reports() {
        return fixHeard.stream().filter(Fix::reportsOrder).toList();
    }

    List<VenueChild.Line> venueFills() {
        return children.stream().flatMap(child -> child.fills.stream()).toList();
    }

    List<VenueChild.Line> venueBusts() {
        return children.stream().flatMap(child -> child.busts.stream()).toList();
    }

    /** The venues' fills and busts, in the order's own terms. */
    List<Execution> venueExecutions() {
        return inOwnTerms(
                Stream.concat(venueFills().stream(), venueBusts().stream()).toList());
    }

    List<Execution> inOwnTerms(List<VenueChild.Line> lines) {
        return lines.stream().map(line -> line.inTermsOf(terms)).toList();
    }

    long venueFilledBy(long time) {
        return venueFills().stream()
                .filter(fill -> fill.t() <= time)
                .mapToLong(VenueChild.Line::size)
                .sum();
    }

    /** Whether the fill, net of its own fee, is at or better than the limit. */
    boolean within(BigDecimal limit, VenueChild.Line fill) {
        BigDecimal better = limit.subtract(terms.ownPrice(fill.price())).multiply(BigDecimal.valueOf(fill.size()));
        return (terms.buys() ? better : better.negate()).compareTo(fill.fee()) >= 0;
    }

    @Override
    public String toString() {
        return terms.clientOrderId() + " " + orderIds();
    }
}
