package io.crossvenue.lab.calls;

import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import io.crossvenue.lab.cluster.ClusterInfo;
import io.crossvenue.lab.cluster.JsonCalls;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Host;
import io.crossvenue.platform.Loop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A FIX session. A request is answered by the first report that carries its ClOrdID. */
final class FixDoor implements Door, FixConnection.Listener {
    private static final int HEARTBEAT_SEC = 30;
    private static final long PATIENCE_SEC = 30;

    private final Loop loop;
    private final ClusterInfo.Trader trader;
    private final FixConnection connection;
    private CompletableFuture<String> answer = new CompletableFuture<>();
    private String awaitedId = "";

    /** Returns once it has logged on. */
    FixDoor(Host host, Address router, ClusterInfo.Trader trader) {
        this.trader = trader;
        loop = host.newLoop("fix");
        connection = new FixConnection(loop, AcceptorSession.SETTINGS, loop::wallMicros, this);
        host.network(null).connect(loop, router, connection);
        await(answer);
    }

    @Override
    public String name() {
        return "FIX";
    }

    @Override
    public String submit(String clientOrderId) {
        return ask('D', clientOrderId, 20, FixDoor::resting);
    }

    @Override
    public void amend(String clientOrderId, String orderId) {
        ask('G', clientOrderId + "-less", 10, out -> resting(out.text(Tag.ORIG_CL_ORD_ID, clientOrderId)));
    }

    @Override
    public void cancel(String clientOrderId, String orderId) {
        ask('F', clientOrderId + "-end", 10, out -> out.text(Tag.ORIG_CL_ORD_ID, clientOrderId + "-less"));
    }

    /** FIX has no books or quotes here, and its list has no pages. */
    @Override
    public Map<String, Runnable> reads() {
        return Map.of();
    }

    @Override
    public void opened() {
        connection
                .beginLogon(trader.name(), AcceptorSession.COMP_ID, HEARTBEAT_SEC)
                .text(Tag.PASSWORD, trader.key())
                .send();
    }

    @Override
    public void logon(FixFields logon) {
        answer.complete("");
    }

    @Override
    public void message(FixFields message) {
        if (message.type() != '8' || message.character(Tag.ORD_STATUS) == '8') {
            closed(message.text(Tag.TEXT));
        } else if (message.text(Tag.CL_ORD_ID).equals(awaitedId)) {
            answer.complete(message.text(Tag.ORDER_ID));
        }
    }

    @Override
    public void closed(String why) {
        answer.completeExceptionally(new IllegalStateException("a FIX request failed: " + why));
    }

    private static void resting(FixWriter out) {
        out.character(Tag.ORD_TYPE, '2').text(Tag.PRICE, LIMIT).character(Tag.TIME_IN_FORCE, '1');
    }

    private String ask(char type, String id, long size, Consumer<FixWriter> rest) {
        CompletableFuture<String> next = new CompletableFuture<>();
        loop.execute(() -> {
            answer = next;
            awaitedId = id;
            FixWriter out = connection
                    .begin(type)
                    .text(Tag.CL_ORD_ID, id)
                    .text(Tag.SYMBOL, CONTRACT)
                    .character(Tag.SIDE, '1')
                    .number(Tag.ORDER_QTY, size)
                    .micros(Tag.TRANSACT_TIME, loop.wallMicros());
            rest.accept(out);
            out.send();
        });
        return await(next);
    }

    private static String await(CompletableFuture<String> answer) {
        return JsonCalls.await(answer.orTimeout(PATIENCE_SEC, TimeUnit.SECONDS));
    }
}
