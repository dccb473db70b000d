package io.crossvenue.venue.kalshi;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.platform.Connection;
import io.crossvenue.venue.account.Account;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.child.VenueFill;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.VenueEvent;
import io.crossvenue.venue.engine.Engine;
import io.crossvenue.venue.engine.EngineReport;
import io.crossvenue.venue.feed.Feed;
import io.crossvenue.venue.gateway.EngineDoor;
import io.crossvenue.venue.gateway.MessageLimits;
import io.crossvenue.venue.gateway.OrderPort;
import io.crossvenue.venue.gateway.ReplyFaults;
import io.crossvenue.venue.kalshi.AccountOrders.Placed;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.DelayLine;
import io.crossvenue.venuefix.orders.Reply;
import io.crossvenue.venuefix.orders.Request;
import io.crossvenue.venuekalshi.wire.KalshiJson;
import io.crossvenue.venuekalshi.wire.SigningKey;
import io.netty.handler.codec.http.FullHttpRequest;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One port that stands for Kalshi's trading host, its read host and its stream for users. It routes each call. */
public final class KalshiPort implements OrderPort {
    private static final int CONNECTIONS_MAX = 4_096;
    private static final Pattern ID =
            Pattern.compile("(?<=/orders/|/order_groups/|/series/)(?!create|fee_changes)[^/]+");

    final DeskKey key;
    final AccountOrders orders;
    final EngineDoor door;
    final MessageLimits limits;
    final ReplyFaults faults;
    final GroupCalls groups;

    private final Context context;
    private final Recorder recorder;
    private final Account account;
    private final OrderWrites writes;
    private final PortfolioReads portfolio;
    private final MarketReads markets;
    private final Set<KalshiLink> links = new LinkedHashSet<>();

    public KalshiPort(
            Context context, Engine engine, Recorder recorder, Account account, Feed feed, AccountOrders orders) {
        this.context = context;
        this.recorder = recorder;
        this.account = account;
        this.orders = orders;
        key = new DeskKey(context.config());
        door = new EngineDoor(context, engine, recorder);
        limits = new MessageLimits(context);
        faults = new ReplyFaults(context, recorder);
        groups = new GroupCalls(context, engine, orders, recorder);
        writes = new OrderWrites(context, engine, recorder, feed.books(), this);
        portfolio = new PortfolioReads(orders, context.config());
        markets = new MarketReads(context, feed);
    }

    @Override
    public Connection.Handler accept() {
        return new KalshiLink(context, this, recorder).http;
    }

    @Override
    public void unasked(VenueChild child, EngineReport report) {
        if (report.reply() instanceof Reply.Execution news && news.trade() != null) {
            orders.traded(child, lastFill(child, news.filled()));
        }
        faults.unlessLost(Fault.LOST_REPORT, Fault.LATE_REPORT, child.id(), news(orders.of(child), List.of(report)));
    }

    @Override
    public int connectionCount() {
        return links.size();
    }

    @Override
    public void dropConnections() {
        links.forEach(link -> link.http.close("the venue is cut off"));
    }

    /** The protocol has no such request. The nearest thing that a client must answer is a ping. */
    @Override
    public void requestResend() {
        links.stream().filter(link -> link.channels.any()).forEach(link -> link.http.ping());
    }

    @Override
    public void stall(boolean now) {
        if (door.stalled() != now) {
            links.forEach(link -> link.http.pauseReading(now));
            door.stall(now);
        }
    }

    void opened(KalshiLink link) {
        links.add(link);
        if (links.size() > CONNECTIONS_MAX || context.inForce().has(VenueEvent.Cut.class)) {
            link.http.close("the venue is unavailable");
        } else if (door.stalled()) {
            link.http.pauseReading(true);
        }
    }

    void closed(KalshiLink link) {
        links.remove(link);
    }

    /** Takes a call off the socket, and returns what to do once it has travelled. Either step may throw an {@link ApiError}. */
    Runnable read(FullHttpRequest request, RestCall call) {
        Matcher inPath = ID.matcher(call.path);
        String id = inPath.find() ? inPath.group() : call.text("order_id");
        if (call.path.startsWith("/portfolio")) {
            key.check(request, context.loop().wallMicros());
        }
        return switch (call.method + " " + inPath.replaceFirst("ID")) {
            case "POST /portfolio/events/orders" ->
                writes.create(call, Long.parseLong(request.headers().get(SigningKey.TIME_HEADER)) * 1_000);
            case "DELETE /portfolio/events/orders/ID" -> writes.cancel(call, id);
            case "POST /portfolio/order_groups/create" -> write(() -> groups.create(call));
            case "PUT /portfolio/order_groups/ID/trigger" -> write(() -> groups.close(call, id, false));
            case "DELETE /portfolio/order_groups/ID" -> write(() -> groups.close(call, id, true));
            case "GET /portfolio/order_groups" -> query(call, id, groups::list);
            case "GET /portfolio/orders" -> query(call, id, () -> portfolio.orders(call));
            case "GET /portfolio/orders/ID" -> query(call, id, () -> portfolio.order(id));
            case "GET /portfolio/fills" -> query(call, id, () -> portfolio.fills(call));
            case "GET /portfolio/balance" -> () -> call.answer(200, balance());
            case "GET /markets" -> query(call, id, () -> markets.markets(call));
            case "GET /events" -> query(call, id, () -> markets.events(call));
            case "GET /series/ID" -> query(call, id, () -> markets.series(id));
            case "GET /series/fee_changes" -> query(call, id, MarketReads::seriesFeeChanges);
            case "GET /events/fee_changes" -> query(call, id, MarketReads::eventFeeChanges);
            case "GET /exchange/status" -> query(call, id, markets::status);
            case "GET /exchange/user_data_timestamp" ->
                query(call, id, () -> KalshiJson.object().put("as_of_time", KalshiJson.timeText(orders.asOfMicros())));
            default -> throw new ApiError(404, "not_found");
        };
    }

    /** Returns the task that streams the reports' fills, and the order as it stands now. */
    Runnable news(Placed order, List<EngineReport> reports) {
        if (!(reports.get(reports.size() - 1).reply() instanceof Reply.Execution last)) {
            return () -> {};
        }
        List<JsonNode> fills = reports.stream()
                .map(report -> (Reply.Execution) report.reply())
                .filter(report -> report.trade() != null)
                .<JsonNode>map(report -> OrderJsonWriter.streamed(
                        order,
                        lastFill(order.child(), report.filled()),
                        account.netYes(order.child().contract()),
                        context.config()))
                .toList();
        JsonNode state = OrderJsonWriter.streamed(order, context.clock().now(), last.reason());
        Runnable send = () -> new DelayLine(context.loop(), false)
                .after(
                        Context.nanos(context.settings().reportLagMs()),
                        () -> links.forEach(link -> {
                            fills.forEach(fill -> link.channels.publish("fill", "fill", 0, fill));
                            link.channels.publish("user_orders", "user_order", 0, state);
                        }));
        return () -> {
            recorder.leaving(last);
            if (last.state() != Reply.State.REJECTED) {
                send.run();
                if (context.strikes(Fault.REPEATED_REPORT)) {
                    context.late(send);
                }
            }
        };
    }

    /** The fill that brought the child to that total. */
    private static VenueFill lastFill(VenueChild child, long total) {
        Iterator<VenueFill> fills = child.history().fillsAsOf(Long.MAX_VALUE).iterator();
        VenueFill fill = fills.next();
        for (long left = total - fill.size(); left > 0; left -= fill.size()) {
            fill = fills.next();
        }
        return fill;
    }

    private Runnable write(Runnable task) {
        return () -> {
            if (!limits.admitWrite(1)) {
                throw ApiError.tooManyRequests();
            }
            task.run();
        };
    }

    /** The record has a read of one order, or a search for it, as a query about its child, and any other as the page of a list. */
    private Runnable query(RestCall call, String orderId, Supplier<JsonNode> answer) {
        return () -> {
            Placed order = orders.find(orderId);
            Reply.Reason refusal = limits.admitRead() ? Reply.Reason.NONE : Reply.Reason.RATE_LIMIT;
            String id = order == null ? call.subject : order.child().id();
            if (id.isEmpty()) {
                id = "read";
                recorder.massStatus(new Request.MassStatus(id, 0, 0), refusal);
            } else {
                recorder.query(id, refusal);
            }
            if (refusal != Reply.Reason.NONE) {
                throw ApiError.tooManyRequests();
            }
            JsonNode body = answer.get();
            faults.unlessLost(Fault.LOST_ANSWER, Fault.LATE_ANSWER, id, () -> call.answer(200, body));
        };
    }

    /** A venue that takes any order shows a billion dollars. */
    private JsonNode balance() {
        if (!limits.admitReadOfBalance()) {
            throw ApiError.tooManyRequests();
        }
        Account.Balance balance = account.balance();
        long micros = balance == null ? 1_000_000_000_000_000L : balance.freeMicros();
        return KalshiJson.object()
                .put("balance", micros / 10_000)
                .put("balance_dollars", KalshiJson.moneyText(micros))
                .put("portfolio_value", 0)
                .put("updated_ts", context.clock().now() / 1_000_000);
    }
}
