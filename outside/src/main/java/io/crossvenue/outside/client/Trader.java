package io.crossvenue.outside.client;

import io.crossvenue.outside.record.Action;
import io.crossvenue.outside.record.Event.Intent;
import io.crossvenue.outside.record.Micros;
import io.crossvenue.outside.record.OrderView;
import io.crossvenue.outside.record.Terms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A trader with WebSockets, and perhaps a FIX session too. Each hears of all the trader's orders. */
record Trader(
        Caller caller, List<OrderStream> streams, @Nullable FixSession fix) {
    void awaitConnections() throws InterruptedException {
        for (OrderStream stream : streams) {
            stream.awaitLive();
        }
        if (fix != null) {
            fix.awaitLogon();
        }
    }

    void trade(Terms terms, Trader colleague, Tasks tasks) {
        caller.record(new Intent(Micros.now(), caller.trader(), terms));
        FixSession session = fix;
        if (session != null && Chance.percent(70)) {
            tasks.start(() -> session.play(terms));
            return;
        }
        tasks.start(new HttpOrder(caller, colleague.caller(), terms)::play);
        if (Chance.percent(15)) {
            tasks.start(() -> caller.once(Request.submit(Action.SUBMIT, terms)));
        }
    }

    void awaitAnswers() throws InterruptedException {
        if (fix != null) {
            fix.awaitAnswers();
        }
    }

    boolean hasHeard(List<OrderView> orders) {
        return streams.stream().allMatch(stream -> stream.hasHeard(orders)) && (fix == null || fix.hasHeard(orders));
    }

    void dropAConnection() {
        if (fix != null && Chance.percent(40)) {
            fix.drop();
        } else {
            Chance.oneOf(streams).drop();
        }
    }

    void disconnect() {
        streams.forEach(OrderStream::stop);
        if (fix != null) {
            fix.stop();
        }
    }
}
