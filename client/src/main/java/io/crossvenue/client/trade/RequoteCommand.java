package io.crossvenue.client.trade;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import io.crossvenue.client.OutcomeUnknown;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Amends several orders in one request. */
@Command(name = "requote", description = "Change the sizes or limits of several orders in one request.")
public final class RequoteCommand extends ApiCommand {
    private static final Pattern CHANGE = Pattern.compile("([^=]+)=(?=.)([0-9]{0,9}\\.?[0-9]{1,9})?(?:@(.+))?");

    @Parameters(
            arity = "1..*",
            paramLabel = "ORDER=SIZE@LIMIT",
            description = "An orderId with its new total, its new limit or both.")
    List<String> changes = List.of();

    @Option(
            names = "--id",
            description = "Your own id for these changes, which are then never applied twice. Default: random.")
    String id = OrderCommands.freshId();

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        ObjectNode batch = body();
        ArrayNode amendments = batch.putArray("amend");
        for (String change : changes) {
            Matcher parts = CHANGE.matcher(change);
            if (!parts.matches()) {
                throw new IllegalArgumentException(
                        "'" + change + "' is none of ORDER=SIZE, ORDER=@LIMIT and ORDER=SIZE@LIMIT");
            }
            if (amendments.findValuesAsText("orderId").contains(parts.group(1))) {
                throw new IllegalArgumentException("order " + parts.group(1) + " is named twice");
            }
            amendments
                    .addObject()
                    .put("orderId", parts.group(1))
                    .put("amendId", id + "-" + amendments.size())
                    .put("size", parts.group(2) == null ? null : new BigDecimal(parts.group(2)))
                    .put("limit", parts.group(3));
        }
        JsonNode answer;
        try {
            answer = api.call("POST", "/v1/batch", batch);
        } catch (OutcomeUnknown e) {
            throw new IOException(e.getMessage() + OrderCommands.repeatWith(id), e);
        }
        JsonNode outcomes = answer.path("amend");
        boolean inDoubt = settle(api, amendments, outcomes);
        show(answer, (out, all) -> {
            for (int i = 0; i < outcomes.size(); i++) {
                ObjectNode row = outcomes.get(i).<ObjectNode>deepCopy().put("change", changes.get(i));
                out.line(row, row.has("order") ? "{change}: saved" : "{change}: {detail}");
            }
        });
        long failed =
                outcomes.valueStream().filter(outcome -> !outcome.has("order")).count();
        if (failed > 0) {
            throw new IllegalStateException(failed + " of " + changes.size() + " changes were not confirmed"
                    + (inDoubt ? OrderCommands.repeatWith(id) : ""));
        }
    }

    /**
     * A batch succeeds even on a router that reaches no leader. Sent alone, a change is tried on every router. Returns
     * whether any change that is still not confirmed may have been saved.
     */
    private static boolean settle(ApiClient api, ArrayNode amendments, JsonNode outcomes) throws InterruptedException {
        boolean batchInDoubt = api.wasInDoubt();
        boolean anyInDoubt = false;
        boolean served = true;
        for (int i = 0; i < outcomes.size(); i++) {
            ObjectNode outcome = (ObjectNode) outcomes.get(i);
            int status = outcome.path("status").asInt();
            String detail = outcome.path("detail").asText();
            boolean inDoubt = (batchInDoubt && status != 409) || (status >= 500 && status != 503);
            if (status >= 500 && served) {
                ObjectNode amendment = amendments.get(i).deepCopy();
                String path = OrderCommands.path(amendment.remove("orderId").asText());
                try {
                    JsonNode order = api.repeat("PATCH", path, amendment, inDoubt);
                    outcome.removeAll().put("status", 202).set("order", order);
                } catch (OutcomeUnknown e) {
                    detail += "; on a repeat: " + e.trouble();
                    inDoubt = true;
                    served = e.refused(); // If not, the others would each wait as long in vain.
                } catch (IOException | IllegalStateException | IllegalArgumentException e) {
                    detail += "; on a repeat: " + e.getMessage();
                    inDoubt = false;
                    served = !(e instanceof IOException);
                }
            }
            if (!outcome.has("order")) {
                outcome.put("detail", detail + (inDoubt ? OutcomeUnknown.ADVICE : ""));
                if (inDoubt) {
                    outcome.put("status", 504); // A script must not take it for a refusal either.
                    anyInDoubt = true;
                }
            }
        }
        return anyInDoubt;
    }
}
