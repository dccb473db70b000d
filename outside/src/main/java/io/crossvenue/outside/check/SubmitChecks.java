package io.crossvenue.outside.check;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.Event.Fix;
import io.crossvenue.outside.record.Micros;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What the answer to a submit means. */
final class SubmitChecks {
    private SubmitChecks() {}

    static void sameOrder(History history, Tally tally) {
        Set<String> taken = new HashSet<>();
        for (OrderHistory order : history.entered()) {
            tally.expect(
                    order.orderIds().size() == 1 && taken.addAll(order.orderIds()),
                    "has two ids, or another order's",
                    order);
            for (Call repeat : order.calls(Action.SUBMIT)) {
                if (repeat.sent() > order.acknowledgedAt() && repeat.conclusive()) {
                    tally.expect(repeat.status() == 200, "a repeat was not recognised", order, repeat);
                }
            }
        }
    }

    static void otherTermsRefused(History history, Tally tally) {
        for (Call call : history.calls(Action.SUBMIT_OTHER_TERMS)) {
            if (call.conclusive()) {
                tally.expect(call.status() == 409, "other terms did not get 409", call);
            }
        }
    }

    static void refusalSavesNothing(History history, Tally tally) {
        for (OrderHistory order : history.orders()) {
            List<Call> submits = order.calls(Action.SUBMIT);
            List<Fix> rejects = order.fixHeard.stream()
                    .filter(heard -> heard.request().equals(order.terms.clientOrderId()))
                    .filter(heard ->
                            (heard.has(35, "8") && heard.has(39, "8")) || (heard.has(35, "j") && heard.has(380, "4")))
                    .toList();
            if (!rejects.isEmpty() || (!submits.isEmpty() && submits.stream().allMatch(Call::savedNothing))) {
                tally.expect(!order.entered(), "refused, yet it exists", order, submits, rejects);
            }
        }
    }

    /** Only a close may find nothing to close. Another 422 would mean that a kill switch turned itself on, although no history was lost. */
    static void noFalseRefusal(History history, Tally tally) {
        Set<String> killed = history.subjectsOf(Action.KILL);
        for (Call call : history.all(Call.class)) {
            boolean invited = switch (call.status()) {
                case 400 ->
                    history.order(call.subject())
                            .map(order -> order.terms.expireAt())
                            .filter(expiry -> Micros.parse(expiry) < call.t() + history.clockSlack)
                            .isPresent();
                case 401, 403 -> call.action() == Action.USE_REVOKED_KEY;
                case 422 ->
                    call.hasCode("nothing-to-close")
                            ? BrokerChecks.mayHaveHadNothingToClose(history, call)
                            : call.action() == Action.SUBMIT_TOO_LARGE || killed.contains(call.trader());
                case 500 -> false;
                default -> true;
            };
            tally.expect(invited, "refused a good request", call);
        }
    }
}
