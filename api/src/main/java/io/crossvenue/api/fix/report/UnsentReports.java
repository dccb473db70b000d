package io.crossvenue.api.fix.report;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** A session's reports that were too many to send at once, and the answers that must not say more than they have. */
public final class UnsentReports {
    private final Map<String, OfOrder> byOrder = new LinkedHashMap<>();
    private Runnable onWaiting = () -> {};

    private record OfOrder(Deque<Runnable> reports, Deque<Runnable> answers) {}

    /** The task runs whenever a report is left here. */
    public void onWaiting(Runnable task) {
        onWaiting = task;
    }

    public boolean isEmpty() {
        return byOrder.isEmpty();
    }

    public void sendNext() {
        Map.Entry<String, OfOrder> oldest = byOrder.entrySet().iterator().next();
        OfOrder unsent = oldest.getValue();
        Runnable next = (unsent.reports.isEmpty() ? unsent.answers : unsent.reports).remove();
        if (unsent.reports.isEmpty() && unsent.answers.isEmpty()) {
            byOrder.remove(oldest.getKey());
        }
        next.run();
    }

    boolean has(String orderId) {
        return byOrder.containsKey(orderId);
    }

    void add(String orderId, Runnable report) {
        of(orderId).reports.add(report);
        onWaiting.run();
    }

    /** It runs once the order's reports have all been sent, those that come later too. */
    void addAnswer(String orderId, Runnable answer) {
        of(orderId).answers.add(answer);
        onWaiting.run();
    }

    private OfOrder of(String orderId) {
        return byOrder.computeIfAbsent(orderId, id -> new OfOrder(new ArrayDeque<>(), new ArrayDeque<>()));
    }
}
