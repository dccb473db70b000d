package io.crossvenue.lab.load;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ExecutionReport;
import io.crossvenue.api.fix.report.Reporter;
import io.crossvenue.api.fix.request.Codes;
import io.crossvenue.api.fix.session.AcceptorSession;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.ExtraTerms;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Terms;
import io.crossvenue.fix.FixConnection;
import io.crossvenue.fix.FixFields;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import io.crossvenue.lab.client.OrderUpdate;
import io.crossvenue.lab.client.ReplyListener;
import io.crossvenue.lab.client.TraderLine;
import io.crossvenue.lab.traffic.PlannedOrder;
import io.crossvenue.platform.Address;
import io.crossvenue.platform.Loop;
import io.crossvenue.platform.Network;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One trader's FIX 4.4 session with one router. */
final class FixLine implements TraderLine, FixConnection.Listener {
    /** A router that lost power closes nothing. Its silence ends the session after three and a half of these. */
    private static final int HEARTBEAT_SEC = 5;

    private static final long BACKLOG_BYTES_MAX = 64 << 10;
    private static final long BACKLOG_POLL_NS = 1_000_000;

    private final Loop loop;
    private final Account account;
    private final Resume resume;
    private final TraderLine.Listener listener;
    private final FixConnection connection;
    private final long dialledMicros;
    /** By the request's ClOrdID. */
    private final Map<String, ReplyListener> unanswered = new HashMap<>();
    /** Requests that wait for the socket to come up, or to take what was sent before. */
    private final Deque<Runnable> waiting = new ArrayDeque<>();

    private boolean hungUp;
    /** Null until the line has caught up. */
    private @Nullable String liveCursor;

    /** What a trader takes from one line to the next. */
    record Account(String name, String key, FixBlotter blotter) {}

    FixLine(Loop loop, Network network, Address router, Account account, Resume resume, TraderLine.Listener listener) {
        this.loop = loop;
        this.account = account;
        this.resume = resume;
        this.listener = listener;
        dialledMicros = loop.wallMicros();
        connection = new FixConnection(loop, AcceptorSession.SETTINGS, loop::wallMicros, this);
        network.connect(loop, router, connection);
    }

    @Override
    public void submit(PlannedOrder order, ReplyListener answer) {
        ask('D', order.clientOrderId(), answer, out -> {
            Terms terms = order.terms();
            describe(out, order)
                    .text(Tag.SECURITY_SUB_TYPE, terms.outcome().name())
                    .character(Tag.ORD_TYPE, Codes.orderType(terms))
                    .text(Tag.PRICE, Dollars.priceText(terms.limit()))
                    .character(Tag.TIME_IN_FORCE, Codes.of(terms.timeInForce()));
            if (terms.expireAtMicros() != 0) {
                out.micros(Tag.EXPIRE_TIME, terms.expireAtMicros());
            }
            if (terms.options().enterByMicros() != 0) {
                out.micros(Tag.VALID_UNTIL_TIME, terms.options().enterByMicros());
            }
            if (!terms.options().account().isEmpty()) {
                out.text(Tag.ACCOUNT, terms.options().account());
            }
            Integer payForSpeed = terms.options().payForSpeed();
            if (payForSpeed != null) {
                out.text(Tag.PAY_FOR_SPEED, Dollars.priceText(payForSpeed));
            }
            if (terms.options().workForMillis() != OrderOptions.UNSET) {
                out.number(Tag.WORK_FOR_MS, terms.options().workForMillis());
            }
            ExtraTerms extra = terms.options().extra();
            if (extra.sliceMillis() != 0) {
                out.number(Tag.SLICE_MS, extra.sliceMillis());
            }
            ExecutionReport.writeStopAndDisplay(out, extra);
        });
    }

    @Override
    public void cancel(PlannedOrder order, String orderId, ReplyListener answer) {
        ask(
                'F',
                "cancel-" + orderId,
                answer,
                out -> describe(out, order)
                        .text(Tag.ORIG_CL_ORD_ID, order.clientOrderId())
                        .text(Tag.ORDER_ID, orderId));
    }

    @Override
    public void close() {
        hungUp = true;
        connection.logout("done");
    }

    /** A request made while dialling may be a repeat of one that an earlier line took, and says so. */
    private void ask(char type, String clOrdId, ReplyListener answer, Consumer<FixWriter> body) {
        unanswered.put(clOrdId, answer);
        boolean dialling = !connection.isOpen();
        Runnable send = () -> {
            FixWriter out = connection.begin(type);
            if (dialling) {
                out.character(Tag.POSS_RESEND, 'Y');
            }
            body.accept(out.text(Tag.CL_ORD_ID, clOrdId));
            out.send();
        };
        if (!dialling && waiting.isEmpty() && !isBackedUp()) {
            send.run();
            return;
        }
        if (!dialling && waiting.isEmpty()) {
            loop.schedule(BACKLOG_POLL_NS, this::sendWaiting);
        }
        answer.waits();
        waiting.add(() -> {
            if (answer.leaves()) {
                send.run();
            } else {
                unanswered.remove(clOrdId);
            }
        });
    }

    private void sendWaiting() {
        while (connection.isOpen() && !waiting.isEmpty() && !isBackedUp()) {
            waiting.remove().run();
        }
        if (connection.isOpen() && !waiting.isEmpty()) {
            loop.schedule(BACKLOG_POLL_NS, this::sendWaiting);
        }
    }

    private boolean isBackedUp() {
        return connection.backlogBytes() > BACKLOG_BYTES_MAX;
    }

    private FixWriter describe(FixWriter out, PlannedOrder order) {
        Terms terms = order.terms();
        return out.text(Tag.SYMBOL, order.contract())
                .character(Tag.SIDE, Codes.of(terms.side()))
                .text(
                        terms.inDollars() ? Tag.CASH_ORDER_QTY : Tag.ORDER_QTY,
                        terms.inDollars() ? Dollars.moneyText(terms.amountMicros()) : Sizes.text(terms.size()))
                .micros(Tag.TRANSACT_TIME, loop.wallMicros());
    }

    @Override
    public void opened() {
        FixWriter logon = connection.beginLogon(account.name(), AcceptorSession.COMP_ID, HEARTBEAT_SEC);
        if (!resume.cursor().isEmpty()) {
            logon.number(Tag.RAW_DATA_LENGTH, resume.cursor().length()).text(Tag.RAW_DATA, resume.cursor());
        }
        logon.text(Tag.PASSWORD, account.key()).send();
        sendWaiting();
        // Without a cursor, an order that ended while the trader was away is reported only if it is asked about.
        for (Open open : resume.cursor().isEmpty() ? resume.open() : List.<Open>of()) {
            connection
                    .begin('H')
                    .text(Tag.CL_ORD_ID, open.order().clientOrderId())
                    .text(Tag.SYMBOL, open.order().contract())
                    .character(Tag.SIDE, Codes.of(open.order().terms().side()))
                    .text(Tag.ORD_STATUS_REQ_ID, open.orderId())
                    .send();
        }
    }

    @Override
    public void logon(FixFields logon) {}

    @Override
    public void heartbeat(FixFields heartbeat) {
        String id = heartbeat.has(Tag.TEST_REQ_ID) ? heartbeat.text(Tag.TEST_REQ_ID) : "";
        if (id.startsWith(Reporter.LIVE)) {
            liveCursor = id.substring(Reporter.LIVE.length());
            listener.reached(liveCursor);
            listener.up();
        }
    }

    @Override
    public void message(FixFields message) {
        switch (message.type()) {
            case '8' -> report(message);
            case '9' -> cancelRejected(message, unanswered.remove(message.text(Tag.CL_ORD_ID)));
            case 'j' -> rejected(message, unanswered.remove(message.text(Tag.BUSINESS_REJECT_REF_ID)));
            case 'B' -> {} // A News rejects nothing, and the reports that follow it are still wanted.
            default -> connection.logout("the router rejected a message: " + message.text(Tag.TEXT));
        }
    }

    private void report(FixFields report) {
        char type = report.character(Tag.EXEC_TYPE);
        boolean asked = report.has(Tag.ORD_STATUS_REQ_ID);
        ReplyListener answer = asked ? null : unanswered.remove(report.text(Tag.CL_ORD_ID));
        if (report.character(Tag.ORD_STATUS) == '8') {
            if (answer != null
                    && report.has(Tag.ORD_REJ_REASON)
                    && report.number(Tag.ORD_REJ_REASON) == Answers.STALE) {
                answer.neverEntered(report.text(Tag.TEXT));
            } else if (answer != null) {
                answer.refused(report.text(Tag.TEXT));
            }
        } else if (type == 'A') {
            if (answer != null) {
                answer.unknown(report.text(Tag.TEXT));
            }
        } else if (type == 'I' || type == '8') {
            // A repeat on the same line is not marked as one, and is rejected as a duplicate with its order's status.
            OrderUpdate stated = account.blotter().stated(report);
            if (stated != null) {
                listener.read(stated, dialledMicros);
            }
        } else {
            OrderUpdate heard = account.blotter().book(report);
            if (heard != null) {
                listener.streamed(heard);
            }
            if (report.has(Tag.SECONDARY_EXEC_ID)) {
                reached(report.text(Tag.SECONDARY_EXEC_ID));
            }
        }
    }

    private void reached(String cursor) {
        listener.reached(cursor);
        if (liveCursor != null && !cursor.equals(liveCursor)) {
            liveCursor = cursor;
            account.blotter().forgetOldOrders();
        }
    }

    private void cancelRejected(FixFields reject, @Nullable ReplyListener answer) {
        char status = reject.character(Tag.ORD_STATUS);
        if (answer != null && status == '8') {
            answer.refused(reject.text(Tag.TEXT));
        } else if (answer != null && "24C".indexOf(status) < 0) {
            answer.unavailable(reject.text(Tag.TEXT));
        }
    }

    private void rejected(FixFields reject, @Nullable ReplyListener answer) {
        if (reject.character(Tag.REF_MSG_TYPE) == 'H') {
            connection.logout("a status request was not answered: " + reject.text(Tag.TEXT));
        } else if (answer != null && reject.number(Tag.BUSINESS_REJECT_REASON) == Answers.NOT_AVAILABLE) {
            answer.unavailable(reject.text(Tag.TEXT));
        } else if (answer != null) {
            answer.refused(reject.text(Tag.TEXT));
        }
    }

    @Override
    public void closed(String why) {
        if (!hungUp) {
            listener.down(why);
        }
    }
}
