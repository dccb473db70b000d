package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Intent;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.util.List;

/**
 * Puts one trader through a size limit, a kill switch and a revoked key, trying every router after each. A trader is
 * used once, because a delayed repeat of an operator's call could undo the next round's.
 */
record ControlsDrill(Operator operator, OrderDraw draw, Caller trader) {
    private static final long SIZE_LIMIT = 50;

    void play() throws InterruptedException {
        operator.limitSize(trader.trader(), SIZE_LIMIT);
        submitEverywhere(Action.SUBMIT_TOO_LARGE, SIZE_LIMIT + 1);
        killSwitch();
        revokedKey();
    }

    private void killSwitch() throws InterruptedException {
        OrderView resting =
                trader.persist(intend(Action.SUBMIT, SIZE_LIMIT, "gtc")).call().order();
        operator.setKillSwitch(trader.trader(), true);
        submitEverywhere(Action.SUBMIT, 1);
        Chance.pause(0, 1000);
        operator.setKillSwitch(trader.trader(), false);
        if (resting != null) {
            trader.persist(Request.read(resting));
        }
    }

    private void revokedKey() throws InterruptedException {
        Operator.IssuedKey key = operator.issueKey(trader.trader());
        Caller revoked = new Caller(trader.routers(), trader.trader(), key.key());
        OrderStream stream = new OrderStream(revoked, OrderStream.Kind.WHOLE);
        Tasks reader = new Tasks();
        reader.start(stream::run);
        stream.awaitLive();
        operator.revoke(trader.trader(), key);
        for (int router = 0; router < trader.routers().urls().size(); router++) {
            String path = Chance.oneOf(List.of("/v1/orders", "/v1/fills", "/v1/me", "/v1/venues"));
            revoked.at(router, new Request(Action.USE_REVOKED_KEY, "", "GET", path, null));
        }
        // The revoked key's stream must not hear of this order.
        trader.persist(intend(Action.SUBMIT, 1, "ioc"));
        Chance.pause(200, 500);
        stream.stop();
        reader.finish(Routers.TIMEOUT);
    }

    private void submitEverywhere(Action action, long size) throws InterruptedException {
        for (int router = 0; router < trader.routers().urls().size(); router++) {
            trader.at(router, intend(action, size, "ioc"));
        }
    }

    private Request intend(Action action, long size, String timeInForce) {
        Terms terms = draw.lowBid(trader.trader(), size, timeInForce);
        trader.record(new Intent(Micros.now(), trader.trader(), terms));
        return Request.submit(action, terms);
    }
}
