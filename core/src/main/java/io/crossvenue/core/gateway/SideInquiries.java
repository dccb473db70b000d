package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.venue.VenueConnection;
import io.crossvenue.core.venue.VenueOrder;
import io.crossvenue.core.venue.VenueReport;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Asks one venue about children that no order waits for, each for as long as its {@link SideInquiry} wants. */
final class SideInquiries {
    private final Time time;
    private final StatusPoller poller;

    /** The lists are immutable, since an inquiry may open or close another as it hears a report. */
    private final Map<String, List<SideInquiry>> byChild = new LinkedHashMap<>();

    SideInquiries(Time time, StatusPoller poller) {
        this.time = time;
        this.poller = poller;
    }

    boolean any() {
        return !byChild.isEmpty();
    }

    boolean owesAnswer() {
        return byChild.values().stream().flatMap(List::stream).anyMatch(SideInquiry::mayRest);
    }

    void connected() {
        byChild.values().stream().flatMap(List::stream).toList().forEach(SideInquiry::connected);
    }

    /** A child has one stray inquiry at most, and a live one for each operator who asks. */
    void open(SideInquiry inquiry) {
        String childId = inquiry.venueOrder.childId();
        List<SideInquiry> others = byChild.getOrDefault(childId, List.of());
        if (!inquiry.cancels() || others.stream().noneMatch(SideInquiry::cancels)) {
            byChild.put(
                    childId, Stream.concat(others.stream(), Stream.of(inquiry)).toList());
            askAfresh(inquiry);
        }
    }

    void close(SideInquiry inquiry) {
        inquiry.cancelAlarm();
        byChild.computeIfPresent(inquiry.venueOrder.childId(), (childId, all) -> {
            List<SideInquiry> others =
                    all.stream().filter(each -> !each.equals(inquiry)).toList();
            return others.isEmpty() ? null : others;
        });
        if (!byChild.containsKey(inquiry.venueOrder.childId())) {
            poller.scheduler.queries.forgetSideQuery(inquiry.venueOrder);
        }
    }

    void heard(VenueReport report) {
        List<SideInquiry> inquiries = byChild.get(report.childId());
        if (inquiries != null) {
            inquiries.forEach(inquiry -> inquiry.heard(report));
        }
    }

    void askAfresh(SideInquiry inquiry) {
        inquiry.cancelAlarm();
        ask(inquiry, true);
    }

    /** Cancels go first and could take all of a venue's messages, so none is repeated while the last query waits to leave. */
    private void ask(SideInquiry inquiry, boolean afresh) {
        if (!inquiry.goesOn()) {
            return;
        }
        VenueOrder child = inquiry.venueOrder;
        VenueConnection current = poller.session();
        ChildWatch watch = poller.watch(child.childId());
        boolean written = watch == null || watch.boundTo == null;
        boolean tooSoon = inquiry.cancels() && !afresh && poller.scheduler.queries.hasSideQueryQueued(child);
        if (current != null && written && !tooSoon) {
            if (inquiry.cancels()) {
                poller.scheduler.cancelStray(child.childId(), () -> current.cancel(child));
            }
            poller.scheduler.queries.queueSideQuery(
                    child, () -> poller.query(inquiry, current, child.sizeHundredths()));
        }
        inquiry.alarm = time.after(inquiry.delayNs(), () -> ask(inquiry, false));
    }
}
