package io.crossvenue.venue.gateway;

import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixSettings;
import io.crossvenue.fix.Tag;
import io.crossvenue.venue.account.Account;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.engine.EngineReport;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venue.runtime.DelayLine;
import io.crossvenue.venuefix.orders.BalanceCodec;
import io.crossvenue.venuefix.orders.Dialect;
import io.crossvenue.venuefix.orders.ReplyWriter;
import io.crossvenue.venuefix.orders.RequestCodec;
import org.jspecify.annotations.Nullable;

/** The venue's end of one FIX connection. */
final class OrderLink implements FixConnection.Listener {
    /** A paused router finds its old connection still usable, which is the harder case for it. */
    private static final FixSettings SETTINGS = Dialect.settings(10_000, 60);

    private static final int ON_THE_WAY_MAX = 200_000;

    final long number;
    final FixConnection fix;
    private final Context context;
    private final OrderGateway gateway;
    private final DelayLine outbound;
    private @Nullable DeskSession session;
    private boolean answered;
    private int onTheWay;
    private Account.@Nullable Balance told;

    OrderLink(Context context, OrderGateway gateway, long number) {
        this.context = context;
        this.gateway = gateway;
        this.number = number;
        fix = new FixConnection(context.loop(), SETTINGS, context.clock()::now, this);
        outbound = new DelayLine(context.loop(), context.ordered());
    }

    @Override
    public void opened() {
        gateway.opened(this);
    }

    @Override
    public void logon(FixFields logon) {
        DeskSession joined = gateway.sessions.logOn(this, logon);
        if (joined != null) {
            session = joined;
            toEngine(
                    joined,
                    () -> travel(outbound, 0, () -> {
                        Dialect.answerLogon(
                                fix,
                                context.config().name(),
                                joined.name,
                                context.settings().expiry().stepMicros(),
                                context.settings().expiry() == VenueSettings.Expiry.EXACT,
                                context.settings().reduces(),
                                context.settings().selfTradeScope() == VenueSettings.SelfTradeScope.ACCOUNT);
                        answered = true;
                    }));
        }
    }

    @Override
    public void message(FixFields message) {
        if (session != null) {
            long sentMicros = message.has(Tag.TRANSACT_TIME) ? message.micros(Tag.TRANSACT_TIME) : 0;
            toEngine(session, gateway.requests.read(this, session.name, RequestCodec.read(message), sentMicros));
        }
    }

    /** A replayed order is an order like any other. */
    @Override
    public void outOfSequence(FixFields message) {
        if (message.type() == 'D') {
            message(message);
        }
    }

    @Override
    public void closed(String why) {
        if (session != null) {
            session.remove(this);
        }
        gateway.closed(this);
    }

    /** On an ordered venue, answers wait behind a report that lags. */
    void report(EngineReport report) {
        send(report, Context.nanos(context.settings().reportLagMs()));
    }

    void answer(EngineReport page) {
        send(page, 0);
    }

    private void send(EngineReport report, long lagNs) {
        travel(outbound, lagNs, () -> {
            if (answered && fix.isOpen()) {
                gateway.recorder.leaving(report.reply());
                gateway.recorder.afterWriting(() -> {
                    if (fix.isOpen()) {
                        ReplyWriter.send(fix, report.reply(), report.terms());
                    }
                });
            }
        });
    }

    /** Sends the balance, unless this connection has had it. */
    void tell(Account.Balance balance) {
        if (answered && !balance.equals(told)) {
            told = balance;
            travel(
                    outbound,
                    Context.nanos(context.settings().reportLagMs()),
                    () -> gateway.recorder.afterWriting(() -> {
                        if (fix.isOpen()) {
                            BalanceCodec.send(fix, balance.cashMicros(), balance.freeMicros());
                        }
                    }));
        }
    }

    void requestResend(int messages) {
        if (answered) {
            fix.requestResend(messages);
        }
    }

    /** What has been read goes on to the engine even if the connection closes meanwhile. */
    private void toEngine(DeskSession from, Runnable task) {
        travel(from.inbound, 0, () -> gateway.door.unlessStalled(task));
    }

    private void travel(DelayLine delayLine, long lagNs, Runnable arrival) {
        if (++onTheWay > ON_THE_WAY_MAX) {
            fix.close("over " + ON_THE_WAY_MAX + " messages are on the way");
        }
        delayLine.after(lagNs + context.latencyNs(), () -> {
            onTheWay--;
            arrival.run();
        });
    }
}
