package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.report.ReportedOrder;
import io.crossvenue.api.fix.report.Trade;
import io.crossvenue.api.fix.report.TradeCapture;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.order.Order;
import io.crossvenue.fix.FixWriter;
import io.crossvenue.fix.Tag;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One question about orders or fills. Anything that it finds and the session has not yet told is told first. */
record StatusRequest(SessionContext sessionContext, Runnable done) {
    private static final long RECENT_MICROS = TimeUnit.HOURS.toMicros(24);
    private static final int FOR_A_SECURITY = 1;
    private static final int FOR_ALL_ORDERS = 7;
    private static final int MATCHED_TRADES = 1;

    void status(ApplicationRequest.Status request, Subject subject, Runnable release) {
        sessionContext
                .calls()
                .call(
                        () -> sessionContext.finder().findOrRuleOut(subject),
                        order -> sessionContext.answer(order, release, reported -> {
                            sessionContext
                                    .answers()
                                    .status(reported, request.origin().id(), reference(request));
                            done.run();
                        }),
                        refusal -> {
                            if (Answers.rulesOut(refusal)) {
                                sessionContext.ruleOut(
                                        request.origin(),
                                        subject,
                                        refusal,
                                        why -> notFound(request, why),
                                        () -> notFound(request, Checkpoints.unsaved()));
                            } else {
                                notFound(request, refusal);
                            }
                        });
    }

    private void notFound(ApplicationRequest.Status request, Refusal refusal) {
        if (Answers.meansUnknown(refusal)) {
            sessionContext.answers().unknownOrder(request, reference(request), refusal.detail());
        } else {
            sessionContext.answers().rejectMessage(request.origin(), refusal);
        }
        done.run();
    }

    /** Every open order, then the others that were entered in the last 24 hours. */
    void massStatus(ApplicationRequest.MassStatus request) {
        if (request.type() != FOR_ALL_ORDERS
                && (request.type() != FOR_A_SECURITY || request.filter().symbol() == null)) {
            refuse(request, Answers.NOT_ACCEPTED, "MassStatusReqType(585) must be 7, or 1 with a Symbol(55)");
            return;
        }
        PagedAnswer listing =
                new PagedAnswer(sessionContext, refusal -> refuse(request, Answers.NOT_AVAILABLE, refusal.detail()));
        Consumer<Order> report = order -> {
            if (request.filter().wants(order)) {
                ReportedOrder reported = sessionContext.reporter().answered(order);
                listing.add(
                        last -> sessionContext.answers().status(reported, "", reference(request, last)),
                        sessionContext.reportedOrders().keep(reported));
            }
        };
        Runnable end = () -> {
            if (listing.end() == 0) {
                unknownSymbol(request.filter())
                        .ifPresentOrElse(
                                why -> sessionContext
                                        .answers()
                                        .rejectMessage(request.origin(), Answers.UNKNOWN_SECURITY, why),
                                () -> sessionContext.answers().noOrders(request, reference(request, true)));
            }
            done.run();
        };
        Set<String> open = new HashSet<>();
        long sinceMicros = sessionContext.front().clockMicros() - RECENT_MICROS;
        listing.walk(
                true,
                order -> {
                    open.add(order.id());
                    report.accept(order);
                },
                () -> listing.walk(
                        false,
                        order -> {
                            // Stamps need not rise, so an old one says nothing of the orders before it.
                            if (order.createdAtMicros() >= sinceMicros && !open.contains(order.id())) {
                                report.accept(order);
                            }
                        },
                        end));
    }

    void trades(ApplicationRequest.Trades request) {
        TradeCapture capture = new TradeCapture(sessionContext.sink(), request);
        Consumer<String> refuse = why -> {
            capture.rejected(why);
            done.run();
        };
        if (request.type() > MATCHED_TRADES || request.subscribes()) {
            refuse.accept("TradeRequestType(569) must be 0 or 1, and SubscriptionRequestType(263) 0 (snapshot)");
            return;
        }
        capture.accepted();
        PagedAnswer listing = new PagedAnswer(sessionContext, refusal -> refuse.accept(refusal.detail()));
        listing.walk(
                false,
                order -> {
                    if (request.filter().wants(order)) {
                        for (Trade trade : Trade.allOf(
                                sessionContext.reporter().answered(order).order())) {
                            if (request.period().covers(trade.figures())) {
                                listing.add(last -> capture.report(order, trade, last), () -> {});
                            }
                        }
                    }
                },
                () -> {
                    int reports = listing.end();
                    unknownSymbol(request.filter())
                            .filter(why -> reports == 0)
                            .ifPresentOrElse(capture::unknownSymbol, () -> capture.completed(reports));
                    done.run();
                });
    }

    /** A misspelt name must not read as having no orders. Ask after the search, whose reads bring the desk up to date. */
    private Optional<String> unknownSymbol(ApplicationRequest.Filter filter) {
        Desk desk = sessionContext.front().desk();
        return Optional.ofNullable(filter.symbol())
                .filter(symbol -> !desk.knowsContract(symbol))
                .map(desk::whyNoContract);
    }

    private void refuse(ApplicationRequest request, int reason, String why) {
        sessionContext.answers().rejectMessage(request.origin(), reason, why);
        done.run();
    }

    private static Consumer<FixWriter> reference(ApplicationRequest.Status request) {
        String id = request.requestId();
        return id == null ? out -> {} : out -> out.text(Tag.ORD_STATUS_REQ_ID, id);
    }

    private static Consumer<FixWriter> reference(ApplicationRequest.MassStatus request, boolean last) {
        return out -> out.text(Tag.MASS_STATUS_REQ_ID, request.origin().id())
                .character(Tag.LAST_RPT_REQUESTED, last ? 'Y' : 'N');
    }
}
