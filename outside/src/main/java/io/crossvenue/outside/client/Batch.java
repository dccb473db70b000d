package io.crossvenue.outside.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Call;
import io.crossvenue.outside.record.Micros;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Changes that are sent in one call. Each outcome is recorded as a call of its own, and so meets the same checks. */
record Batch(List<Change> changes) {
    record Change(Action action, String clientOrderId, Object body) {
        private String list() {
            return switch (action) {
                case SUBMIT -> "submit";
                case CANCEL -> "cancel";
                default -> "amend";
            };
        }
    }

    /** Repeats the whole batch until each outcome is conclusive. Gives the order ids of the changes that were saved, by client order id. */
    Map<String, String> persist(Caller caller) throws InterruptedException {
        Map<String, List<Object>> body = new HashMap<>();
        changes.forEach(change ->
                body.computeIfAbsent(change.list(), list -> new ArrayList<>()).add(change.body()));
        Request request = new Request(Action.BATCH, "", "POST", "/v1/batch", body);
        Map<String, String> saved = new HashMap<>();
        long deadline = Micros.now() + Caller.PATIENCE;
        while (!recordOutcomes(caller, caller.once(request), saved) && Micros.now() < deadline) {
            Chance.pause(100, 600);
        }
        return saved;
    }

    private boolean recordOutcomes(Caller caller, Caller.Answer answer, Map<String, String> saved) {
        Call whole = answer.call();
        Map<String, Integer> read = new HashMap<>();
        boolean conclusive = true;
        for (Change change : changes) {
            int status = whole.status();
            String detail = whole.detail();
            if (whole.succeeded()) {
                JsonNode outcome =
                        answer.json().required(change.list()).required(read.merge(change.list(), 1, Integer::sum) - 1);
                status = outcome.required("status").asInt();
                detail = status / 100 == 2 ? null : outcome.toString();
                if (outcome.has("order")) {
                    saved.put(
                            change.clientOrderId(),
                            outcome.requiredAt("/order/orderId").asText());
                }
            }
            Call call = new Call(
                    whole.t(),
                    whole.sent(),
                    whole.trader(),
                    whole.router(),
                    change.action(),
                    change.clientOrderId(),
                    status,
                    null,
                    detail);
            caller.record(call);
            conclusive &= call.conclusive();
        }
        return conclusive;
    }
}
