package io.crossvenue.lab.load;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.crossvenue.api.json.Words;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Status;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.Traded;
import io.crossvenue.lab.client.OrderUpdate;
import io.crossvenue.lab.traffic.PlannedOrder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What the load needs from an answer or a stream's message. Fills are skipped unparsed.
 *
 * @param order null if the message is not an order
 * @param cursor empty unless it came on a stream
 * @param detail a problem's explanation
 */
record OrderMessage(@Nullable OrderUpdate order, String cursor, boolean live, String detail) {
    private static final JsonFactory JSON = new JsonFactory();
    private static final int SUBMIT_BYTES = 192;
    private static final Traded NOTHING = new Traded(0, 0, 0);

    static byte[] submit(PlannedOrder order) {
        Terms terms = order.terms();
        ByteArrayOutputStream body = new ByteArrayOutputStream(SUBMIT_BYTES);
        try (JsonGenerator json = JSON.createGenerator(body)) {
            json.writeStartObject();
            json.writeStringField("clientOrderId", order.clientOrderId());
            json.writeStringField("contract", order.contract());
            json.writeStringField("side", terms.side().name().toLowerCase(Locale.ROOT));
            if (terms.inDollars()) {
                json.writeStringField("amount", Dollars.moneyText(terms.amountMicros()));
            } else {
                json.writeNumberField("size", Sizes.decimal(terms.size()));
            }
            json.writeStringField("limit", Dollars.priceText(terms.limit()));
            json.writeStringField("timeInForce", terms.timeInForce().name().toLowerCase(Locale.ROOT));
            if (terms.expireAtMicros() != 0) {
                json.writeStringField("expireAt", Words.time(terms.expireAtMicros()));
            }
            if (terms.options().enterByMicros() != 0) {
                json.writeStringField("enterBy", Words.time(terms.options().enterByMicros()));
            }
            Integer payForSpeed = terms.options().payForSpeed();
            if (payForSpeed != null) {
                json.writeStringField("payForSpeed", Dollars.priceText(payForSpeed));
            }
            if (terms.options().workForMillis() != OrderOptions.UNSET) {
                json.writeNumberField("workForMs", terms.options().workForMillis());
            }
            ExtraTerms extra = terms.options().extra();
            if (extra.displaySize() != 0) {
                json.writeNumberField("displaySize", Sizes.decimal(extra.displaySize()));
            }
            if (extra.sliceMillis() != 0) {
                json.writeNumberField("sliceMs", extra.sliceMillis());
            }
            if (extra.stopPrice() != 0) {
                json.writeStringField("stopPrice", Dollars.priceText(extra.stopPrice()));
            }
            if (!terms.options().account().isEmpty()) {
                json.writeStringField("account", terms.options().account());
            }
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return body.toByteArray();
    }

    static OrderMessage read(byte[] text) {
        String orderId = "";
        String clientOrderId = "";
        String status = "";
        String cursor = "";
        String detail = "";
        Side side = Side.BUY;
        Traded paid = NOTHING;
        Traded traded = NOTHING;
        boolean live = false;
        boolean triggered = false;
        OrderUpdate.Corrected corrected = OrderUpdate.Corrected.NOTHING;
        try (JsonParser json = JSON.createParser(text)) {
            json.nextToken();
            for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
                json.nextToken();
                switch (key) {
                    case "orderId" -> orderId = json.getText();
                    case "clientOrderId" -> clientOrderId = json.getText();
                    case "status" -> status = json.getText();
                    case "side" -> side = json.getText().equals("buy") ? Side.BUY : Side.SELL;
                    case "filled", "fees", "averageNetPrice" -> paid = withFigure(paid, key, json);
                    case "traded" -> traded = totals(json);
                    case "children", "corrections" -> corrected = withItems(corrected, json);
                    case "cursor" -> cursor = json.getText();
                    case "triggeredAt" -> triggered = !json.hasToken(JsonToken.VALUE_NULL);
                    case "live" -> live = true;
                    case "detail" -> detail = json.getText();
                    default -> json.skipChildren();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("a router sent something that is not JSON", e);
        }
        OrderUpdate order = orderId.isEmpty() || status.isEmpty() || !detail.isEmpty()
                ? null
                : new OrderUpdate(
                        clientOrderId,
                        orderId,
                        Status.valueOf(status.toUpperCase(Locale.ROOT)),
                        paid.size(),
                        corrected,
                        OrderUpdate.Money.of(side, paid),
                        OrderUpdate.Money.of(side, traded),
                        triggered);
        return new OrderMessage(order, cursor, live, detail);
    }

    private static Traded totals(JsonParser json) throws IOException {
        Traded totals = NOTHING;
        for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
            json.nextToken();
            totals = withFigure(totals, key, json);
        }
        return totals;
    }

    private static Traded withFigure(Traded totals, String key, JsonParser json) throws IOException {
        return switch (key) {
            case "filled", "size" ->
                new Traded(Sizes.of(json.getDecimalValue()), totals.feesMicros(), totals.averageNetMicros());
            case "fees" -> new Traded(totals.size(), micros(json), totals.averageNetMicros());
            case "averageNetPrice" -> new Traded(totals.size(), totals.feesMicros(), micros(json));
            default -> totals;
        };
    }

    private static long micros(JsonParser json) throws IOException {
        return json.hasToken(JsonToken.VALUE_NULL)
                ? 0
                : new BigDecimal(json.getText()).movePointRight(6).longValueExact();
    }

    /** Reads a list of children or of corrections, whose items are flat. */
    private static OrderUpdate.Corrected withItems(OrderUpdate.Corrected before, JsonParser json) throws IOException {
        OrderUpdate.Corrected corrected = before;
        while (json.nextToken() == JsonToken.START_OBJECT) {
            String kind = "";
            String id = "";
            long size = 0;
            for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
                json.nextToken();
                switch (key) {
                    case "kind" -> kind = json.getText();
                    case "id" -> id = json.getText();
                    case "size" -> size = Sizes.of(json.getDecimalValue());
                    case "byHand" -> corrected = json.getBooleanValue() ? corrected.settledByHand() : corrected;
                    default -> json.skipChildren();
                }
            }
            if (!kind.isEmpty()) {
                corrected = corrected.plus(id, kind.equals("bust") ? -size : kind.equals("late-fill") ? size : 0);
            }
        }
        return corrected;
    }
}
