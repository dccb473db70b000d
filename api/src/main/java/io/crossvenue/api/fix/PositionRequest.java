package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.PositionReports;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.position.Valuation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Answers one RequestForPositions. It reads all the positions first, since the acknowledgement says how many reports follow. */
record PositionRequest(SessionContext sessionContext, ApplicationRequest.PositionList request, Runnable done) {
    private static final int PAGE_SIZE = 1_000;

    void start() {
        String symbol = request.symbol();
        Desk desk = sessionContext.front().desk();
        if (!request.snapshot()) {
            refuse("PosReqType(724) must be 0, and SubscriptionRequestType(263) 0 (snapshot)");
        } else if (symbol != null && !desk.knowsContract(symbol)) {
            refuse(desk.whyNoContract(symbol));
        } else {
            whyNoAccount(desk).ifPresentOrElse(this::refuse, () -> readAfter("", new ArrayList<>()));
        }
    }

    /** A name that no customer can have must not read as one who holds nothing. */
    private Optional<String> whyNoAccount(Desk desk) {
        try {
            if (desk.isBroker(sessionContext.trader().name())) {
                Refusal.require(
                        request.account() != null,
                        "a broker's request must name one customer in Account(1); GET /v1/positions lists them all");
                OrderKey.checkId("account", Objects.requireNonNull(request.account()));
            }
            return Optional.empty();
        } catch (Refusal bad) {
            return Optional.of(bad.detail());
        }
    }

    private void readAfter(String contract, List<Valuation> all) {
        sessionContext
                .calls()
                .call(
                        () -> sessionContext
                                .front()
                                .positions(
                                        holder(),
                                        Objects.requireNonNullElse(request.symbol(), ""),
                                        contract,
                                        PAGE_SIZE),
                        page -> {
                            page.rows().stream()
                                    .sorted(Comparator.comparing(Valuation::name))
                                    .limit(PAGE_SIZE)
                                    .forEachOrdered(all::add);
                            if (page.rows().size() < PAGE_SIZE) {
                                report(all);
                            } else {
                                readAfter(all.get(all.size() - 1).name(), all);
                            }
                        },
                        refusal -> refuse(refusal.detail()));
    }

    private void report(List<Valuation> all) {
        PositionReports reports = reports();
        PagedAnswer listing = new PagedAnswer(sessionContext, refusal -> refuse(refusal.detail()));
        reports.accepted(all.size());
        all.forEach(position -> listing.add(last -> reports.report(position, all.size()), () -> {}));
        listing.sendAllButTheNewest(() -> {
            listing.end();
            done.run();
        });
    }

    private void refuse(String why) {
        reports().rejected(why);
        done.run();
    }

    /** FIX requires an Account of every request, so only a broker's means anything. */
    private String holder() {
        String trader = sessionContext.trader().name();
        return sessionContext.front().desk().isBroker(trader)
                ? Holders.name(trader, Objects.requireNonNullElse(request.account(), ""))
                : trader;
    }

    private PositionReports reports() {
        return new PositionReports(
                sessionContext.sink(),
                request.origin(),
                holder(),
                sessionContext.front().clockMicros());
    }
}
