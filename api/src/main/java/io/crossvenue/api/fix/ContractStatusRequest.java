package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Answers;
import io.crossvenue.api.fix.request.ApplicationRequest;
import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.ContractState;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.fix.Tag;
import java.util.Locale;
import java.util.OptionalInt;

/** Answers one SecurityStatusRequest with where the contract stands in its life. */
record ContractStatusRequest(SessionContext sessionContext, ApplicationRequest.ContractStatus request, Runnable done) {
    private static final int SECURITY_TRADING_STATUS = 326;

    private static final int READY_TO_TRADE = 17;
    private static final int NOT_AVAILABLE = 18;
    private static final int UNKNOWN = 20;

    void start() {
        if (request.subscribes()) {
            refuse(Answers.NOT_ACCEPTED, "SubscriptionRequestType(263) must be 0 (snapshot)");
        } else {
            sessionContext
                    .calls()
                    .call(
                            () -> sessionContext.front().confirmDesk(),
                            this::answer,
                            refusal -> refuse(Answers.NOT_AVAILABLE, refusal.detail()));
        }
    }

    /** A refusal carries no status, because an engine would take any status for the contract's. */
    private void refuse(int reason, String why) {
        sessionContext.answers().rejectMessage(request.origin(), reason, why);
        done.run();
    }

    private void answer(Desk desk) {
        String name = request.symbol();
        Contract contract = desk.contract(name);
        OptionalInt payout = desk.ends().lastResults(name).agreedPrice();
        if (contract == null) {
            answer(desk.knowsContract(name) ? NOT_AVAILABLE : UNKNOWN, payout, desk.whyNoContract(name));
            return;
        }
        ContractState state =
                ContractState.of(desk, contract, sessionContext.front().clockMicros());
        answer(
                state == ContractState.OPEN ? READY_TO_TRADE : NOT_AVAILABLE,
                state == ContractState.RESOLVED ? payout : OptionalInt.empty(),
                state.name().toLowerCase(Locale.ROOT));
    }

    private void answer(int status, OptionalInt payout, String text) {
        sessionContext.sink().send("f", out -> {
            request.origin()
                    .address()
                    .writeTo(out)
                    .text(
                            ApplicationRequest.ContractStatus.SECURITY_STATUS_REQ_ID,
                            request.origin().id())
                    .text(Tag.SYMBOL, request.symbol())
                    .number(SECURITY_TRADING_STATUS, status);
            payout.ifPresent(price -> out.text(Tag.LAST_PX, Dollars.priceText(price)));
            out.text(Tag.TEXT, text);
        });
        done.run();
    }
}
