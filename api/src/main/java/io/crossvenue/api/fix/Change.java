package io.crossvenue.api.fix;

import io.crossvenue.api.fix.report.Story;
import io.crossvenue.api.fix.request.Request;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Amendment;
import io.crossvenue.core.order.OrderRef;

/** One cancel or replacement, until it is saved or refused. The order's own reports tell the rest. */
record Change(Seat seat, OrderRef ref, Runnable done) {
    void cancel(Request.Cancel request) {
        if (!seat.reporter().expectCancel(ref, request)) {
            done.run();
            return;
        }
        seat.calls()
                .change(
                        () -> seat.front().cancel(seat.trader(), ref),
                        request.origin().resent(),
                        accepted -> {
                            seat.reporter().cancelSaved(ref, accepted.order());
                            done.run();
                        },
                        refusal -> {
                            if (seat.reporter().dropCancel(ref)) {
                                seat.answers()
                                        .rejectChange(request, seat.stories().get(ref), refusal);
                            }
                            done.run();
                        });
    }

    /** A replacement restates the whole order, so the order is needed to see what would change. */
    void replace(Request.Replace request) {
        Story known = seat.stories().get(ref);
        if (known != null) {
            amend(request, known);
            return;
        }
        seat.calls()
                .change(
                        () -> seat.front().order(seat.trader(), ref),
                        request.origin().resent(),
                        order -> amend(request, seat.reporter().answered(order)),
                        refusal -> {
                            seat.answers().rejectChange(request, null, refusal);
                            done.run();
                        });
    }

    private void amend(Request.Replace request, Story story) {
        Amendment amendment;
        try {
            amendment =
                    request.ticket().amendmentOf(story.order(), request.origin().id());
        } catch (Refusal refusal) {
            refuse(request, story, refusal);
            return;
        }
        seat.calls()
                .change(
                        () -> seat.front().amend(seat.trader(), ref, amendment),
                        request.origin().resent(),
                        accepted -> {
                            Story told = seat.reporter().answered(accepted.order());
                            if (!accepted.changed()) {
                                seat.answers().status(told);
                            }
                            done.run();
                        },
                        refusal -> refuse(request, story, refusal));
    }

    private void refuse(Request.Replace request, Story story, Refusal refusal) {
        seat.answers().rejectChange(request, story, refusal);
        done.run();
    }
}
