package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.api.StreamBacklog;
import io.crossvenue.api.json.JsonOut;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.real.PendingConnections;
import io.crossvenue.router.front.Cursor;
import io.crossvenue.router.front.Front;
import io.vertx.core.buffer.Buffer;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One trader's orders, or the whole desk's, on one WebSocket. A reader that falls too far behind is cut off, and resumes from its last cursor. */
final class OrderWebSocket extends StreamSocket implements Front.StreamListener {

    private static final int KERNEL_BYTES = 128 << 10;
    private static final int WAITING_MAX = 20_000;
    private static final int NEXT_PAGE_BELOW_BYTES = 1 << 20;
    private static final long PAGE_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final boolean wantsLive;
    private final boolean wantsHeartbeat;
    private final StreamOutbox outbox;
    private final StreamBacklog backlog;
    private final Front.Subscription subscription;

    private Cursor reached = Cursor.START;
    private boolean hasCursor;

    /** An empty owner stands for every trader. */
    OrderWebSocket(ApiThread apiThread, Capacity capacity, HttpCall call, String owner) {
        this(apiThread, capacity, call, owner, call.query("cursor", "live", "heartbeat", "small"));
    }

    private OrderWebSocket(ApiThread apiThread, Capacity capacity, HttpCall call, String owner, Query query) {
        super(apiThread, capacity, call, new Pings(query.flag("heartbeat")), KERNEL_BYTES);
        this.wantsLive = query.flag("live");
        this.wantsHeartbeat = query.flag("heartbeat");
        this.hasCursor = !query.cursor().positions().isEmpty();
        this.backlog = new StreamBacklog(capacity.unreadOrders(), call.trader().name());
        this.outbox = new StreamOutbox(apiThread.loop(), this, text -> call.offLoop(text::get), query.flag("small"));
        this.subscription = apiThread.front().stream(owner, query.cursor(), this);
    }

    @Override
    public void write(Buffer text, boolean first, boolean last) {
        hasCursor |= last;
        super.write(text, first, last);
    }

    @Override
    void writeSoon() {
        outbox.writeSoon();
    }

    /** The front may be in the middle of calling us, so it hears of this afterwards. */
    @Override
    void release() {
        outbox.clear();
        backlog.release();
        apiThread.loop().execute(subscription::close);
    }

    /** While a shard is down there may be no other message, and a client that moves on needs a cursor. */
    @Override
    public void opened(Cursor at) {
        reached = at;
        call.request().response().putHeader(TimingHeaders.CURSOR, at.text());
        beat();
    }

    @Override
    public void changed(Order order, Cursor after) {
        if (stopped()) {
            return;
        }
        reached = after;
        outbox.add(order, after);
        if (outbox.size() > WAITING_MAX) {
            close(TOO_SLOW, "more than " + WAITING_MAX + " orders are waiting; resume from your last cursor");
        }
    }

    @Override
    public void waits(long bytes) {
        if (!stopped() && !backlog.mayHold(bytes)) {
            close(TOO_SLOW, "too much is waiting in the router's streams; resume from your last cursor");
            if (!stopped()) {
                PendingConnections.drop(channel); // Its upgrade has not ended.
            }
        }
    }

    @Override
    public void gap(int shard) {
        Cursor at = reached;
        outbox.addAfterAll(() -> JsonOut.render(
                at,
                (out, cursor) -> out.flag("gap", true).number("shard", shard).text("cursor", cursor.text())));
    }

    @Override
    public void live(Cursor at) {
        reached = at;
        if (wantsLive) {
            outbox.addAfterAll(() ->
                    JsonOut.render(at, (out, cursor) -> out.flag("live", true).text("cursor", cursor.text())));
        }
    }

    @Override
    public void whenReady(Runnable nextPage) {
        if (outbox.bytes() < NEXT_PAGE_BELOW_BYTES || stopped()) {
            nextPage.run();
        } else {
            apiThread.loop().schedule(PAGE_WAIT_NS, () -> whenReady(nextPage));
        }
    }

    /** A heartbeat says that the router is not serving, and a reader with no cursor would lose its place by moving. */
    @Override
    boolean shouldLeave(List<Integer> lostShards) {
        return !wantsHeartbeat && hasCursor;
    }

    /** The cursor is taken now, since orders that come later are written after this heartbeat. */
    @Override
    void beat() {
        if (wantsHeartbeat) {
            Cursor at = reached;
            outbox.add(
                    "heartbeat",
                    () -> JsonOut.render(
                            apiThread.front(),
                            (out, front) -> out.flag("heartbeat", true)
                                    .flag("serving", front.ready())
                                    .text("cursor", at.text())));
        }
    }
}
