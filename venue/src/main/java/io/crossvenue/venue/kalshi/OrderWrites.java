package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.config.ExchangeShards;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.engine.Engine;
import io.crossvenue.venue.engine.EngineReport;
import io.crossvenue.venue.gateway.EngineDoor;
import io.crossvenue.venue.kalshi.AccountOrders.Placed;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.feed.Trading;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Reply.Reason;
import io.crossvenue.venuefix.orders.Request;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** New orders and cancels, and the news of them. An acknowledgement that is lost takes the HTTP answer and the stream's news with it. */
final class OrderWrites {
    private static final double CANCEL_COST = 0.2;
    private static final Pattern CLIENT_ID = Pattern.compile("[\\w:+=/-]{0,64}");

    private final Context context;
    private final Engine engine;
    private final Recorder recorder;
    private final KalshiPort port;
    private final Books books;

    OrderWrites(Context context, Engine engine, Recorder recorder, Books books, KalshiPort port) {
        this.context = context;
        this.engine = engine;
        this.recorder = recorder;
        this.books = books;
        this.port = port;
    }

    /** Takes an order off the socket, and returns what to do once it has travelled. */
    Runnable create(RestCall call, long sentMicros) {
        String clientId = call.body.path("client_order_id").asText("");
        if (!CLIENT_ID.matcher(clientId).matches()) {
            throw new ApiError(400, "invalid_parameters");
        }
        int colon = clientId.indexOf(':');
        Request.NewOrder terms = terms(clientId.substring(colon + 1), call.body);
        int contract = context.contract(terms.symbol());
        if (books.trading(contract) == Trading.UNLISTED
                || !reaches(call.body.path("exchange_index").asInt(-1), contract)) {
            throw new ApiError(404, "market_not_found");
        }
        VenueChild child = engine.see(
                colon < 0 ? AccountOrders.NO_SESSION : clientId.substring(0, colon),
                VenueChild.NO_CONNECTION,
                terms,
                sentMicros);
        Creation creation = new Creation(
                call, new Placed(child, call.body.path("order_group_id").asText("")));
        return () -> port.door.arrive(child, port.limits.admitWrite(1), creation);
    }

    /** The same for a cancel. One that names neither its market nor its exchange shard goes to shard 0. */
    Runnable cancel(RestCall call, String orderId) {
        Placed order = port.orders.find(orderId);
        if (order == null
                || !reaches(
                        call.number("exchange_index", call.text("market_ticker").isEmpty() ? 0 : -1),
                        order.child().contract())) {
            throw new ApiError(404, "not_found");
        }
        VenueChild child = order.child();
        Request.Cancel cancel = new Request.Cancel(
                child.id(), child.order().symbol(), child.order().buy());
        recorder.cancelRead(child.id());
        return () -> {
            EngineReport report = !port.limits.admitWrite(CANCEL_COST)
                    ? engine.refuse(cancel, Reason.RATE_LIMIT)
                    : engine.rests(child) ? engine.cancel(cancel) : engine.refuse(cancel, Reason.UNKNOWN_ORDER);
            Runnable news = port.news(order, List.of(report));
            port.faults.unlessLost(Fault.LOST_REPORT, Fault.LATE_REPORT, child.id(), () -> {
                if (report.reply() instanceof Reply.CancelRefused refused) {
                    call.refuse(error(refused.reason()));
                } else {
                    call.answer(
                            200,
                            receipt(order, report)
                                    .put(
                                            "reduced_by",
                                            KalshiJson.sizeText(child.history().left())));
                }
                news.run();
            });
        };
    }

    private static boolean reaches(long exchange, int contract) {
        return exchange == -1 || exchange == ExchangeShards.of(contract);
    }

    private static ObjectNode receipt(Placed order, EngineReport last) {
        return KalshiJson.object()
                .put("order_id", order.orderId())
                .put("client_order_id", order.clientId())
                .put("ts_ms", last.reply().atMicros() / 1_000);
    }

    private Request.NewOrder terms(String id, JsonNode body) {
        try {
            long expirySec = body.path("expiration_time").asLong();
            boolean immediate = either(body, "time_in_force", "immediate_or_cancel", "good_till_canceled");
            boolean postOnly = body.path("post_only").asBoolean();
            if (immediate && (expirySec != 0 || postOnly)) {
                throw new ApiError(
                        400,
                        postOnly
                                ? "Post_only_but_execution_type_can't_rest"
                                : "Cannot_specify_both_IoC_and_expiration_timestamp");
            }
            if (!either(body, "self_trade_prevention_type", "taker_at_cross", "maker")
                    || body.path("reduce_only").asBoolean()) {
                throw new IllegalArgumentException("maker and reduce_only are not simulated");
            }
            if (expirySec < 0 || expirySec > 253_402_300_799L) {
                throw new IllegalArgumentException("expiration_time must be in seconds if provided");
            }
            if (KalshiJson.size(body, "count") <= 0) {
                throw new IllegalArgumentException("count must be above 0");
            }
            return new Request.NewOrder(
                    id.isEmpty() ? "unnamed-" + context.clock().seal() : id,
                    KalshiJson.text(body, "ticker"),
                    either(body, "side", "bid", "ask"),
                    KalshiJson.price(body, "price"),
                    KalshiJson.size(body, "count"),
                    immediate,
                    0,
                    postOnly,
                    expirySec * 1_000_000);
        } catch (IllegalArgumentException e) {
            throw new ApiError(400, "invalid_order", String.valueOf(e.getMessage()));
        }
    }

    private static boolean either(JsonNode body, String field, String yes, String no) {
        String value = KalshiJson.text(body, field);
        if (!value.equals(yes) && !value.equals(no)) {
            throw new IllegalArgumentException(field + " must be " + yes + " or " + no);
        }
        return value.equals(yes);
    }

    private static ApiError error(Reason reason) {
        return switch (reason) {
            case RATE_LIMIT -> ApiError.tooManyRequests();
            case HALTED -> new ApiError(409, "exchange_is_paused");
            case CLOSED -> new ApiError(409, "market_inactive");
            case TOO_LATE -> new ApiError(400, "EXPIRED_TIMESTAMP");
            case INVALID -> new ApiError(400, "invalid_price");
            case WOULD_TAKE -> new ApiError(400, "invalid_order", "post only cross");
            case NO_FUNDS -> new ApiError(400, "insufficient_balance");
            case DUPLICATE -> new ApiError(409, "order_already_exists");
            case UNKNOWN_ORDER -> new ApiError(404, "not_found");
            case UNAVAILABLE -> new ApiError(503, "service_unavailable");
            default -> new ApiError(409, "TRADING_BLOCKED");
        };
    }

    /** One new order on its way. */
    private final class Creation implements EngineDoor.Sender {
        private final RestCall call;
        private final Placed order;
        private @Nullable ApiError ofGroup;

        Creation(RestCall call, Placed order) {
            this.call = call;
            this.order = order;
        }

        @Override
        public Reason objection() {
            long expiry = order.child().order().expireMicros();
            ofGroup = port.groups.objection(
                    order.group(), ExchangeShards.of(order.child().contract()));
            return ofGroup != null
                    ? Reason.REFUSED
                    : expiry != 0 && expiry <= context.clock().now() ? Reason.TOO_LATE : Reason.NONE;
        }

        @Override
        public boolean hearsOneReject() {
            return true;
        }

        @Override
        public void entered() {
            port.orders.add(order);
            order.child().history().fillsAsOf(Long.MAX_VALUE).forEach(fill -> port.orders.traded(order.child(), fill));
        }

        @Override
        public void hear(List<EngineReport> reports) {
            EngineReport report = reports.get(reports.size() - 1);
            Reply.Execution last = (Reply.Execution) report.reply();
            long left =
                    last.state() == Reply.State.WORKING ? order.child().order().size() - last.filled() : 0;
            Runnable news = port.news(order, reports);
            port.faults.unlessLost(Fault.LOST_ACK, Fault.LATE_ACK, last.id(), () -> {
                if (last.state() == Reply.State.REJECTED) {
                    call.refuse(ofGroup == null ? error(last.reason()) : ofGroup);
                } else {
                    call.answer(
                            201,
                            receipt(order, report)
                                    .put("fill_count", KalshiJson.sizeText(last.filled()))
                                    .put("remaining_count", KalshiJson.sizeText(left)));
                }
                news.run();
            });
        }
    }
}
