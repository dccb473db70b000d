package io.crossvenue.api.http;

import io.crossvenue.api.json.DeskJson;
import io.crossvenue.api.json.JsonFields;
import io.crossvenue.api.json.TradingDayJson;
import io.crossvenue.config.LimitsEntry;
import io.crossvenue.core.Refusal;
import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskStop;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Trader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Limits and kill switches. */
final class RiskCalls {
    private static final List<String> DESK_FIELDS = Stream.concat(
                    LimitsEntry.NAMES.stream(), TradingDayJson.FIELDS.stream())
            .toList();

    private final DeskEditor editor;

    RiskCalls(DeskEditor editor) {
        this.editor = editor;
    }

    CompletableFuture<HttpAnswer> limits(HttpCall call) {
        return HttpAnswer.ok(editor.desk().limits(), DeskJson::deskLimits).now();
    }

    CompletableFuture<HttpAnswer> setLimits(HttpCall call) {
        JsonFields body = call.body(DESK_FIELDS);
        Limits old = editor.desk().limits();
        return setLimits(
                        call,
                        "",
                        DeskJson.changedLimits(body, old)
                                .with(TradingDayJson.changed(body, old.day(), editor.clockMicros())))
                .thenApply(desk -> HttpAnswer.ok(desk.limits(), DeskJson::deskLimits));
    }

    CompletableFuture<HttpAnswer> setTraderLimits(HttpCall call) {
        Trader trader = TraderCalls.named(call, editor.desk());
        JsonFields body = call.body(LimitsEntry.NAMES);
        Limits limits = DeskJson.changedLimits(body, trader.limits());
        Refusal.require(
                !trader.broker() || !body.has("dailyLoss") || limits.dailyLossMicros() == 0,
                "dailyLoss does not apply to a broker");
        return setLimits(call, trader.name(), limits).thenApply(desk -> TraderCalls.answer(call, desk));
    }

    private CompletableFuture<Desk> setLimits(HttpCall call, String trader, Limits limits) {
        return editor.amend(call, editor.desk(), new DeskChange.SetLimits(trader, limits));
    }

    CompletableFuture<HttpAnswer> kills(HttpCall call) {
        return HttpAnswer.ok(editor.desk().kills(), DeskJson::kills).now();
    }

    CompletableFuture<HttpAnswer> setKill(HttpCall call) {
        JsonFields body = call.body("scope", "name", "on");
        Kill.Scope scope = body.choice("scope", Kill.Scope.class);
        Kill kill = new Kill(scope, scope == Kill.Scope.DESK && !body.has("name") ? "" : body.text("name"));
        if (!body.flag("on") && call.trader().name().equals(DeskStop.RESCUER)) {
            throw new Problem(
                    Problem.HttpCode.FORBIDDEN,
                    LocalRouter.RESCUE_KEY_FILE
                            + " can only turn a switch on; turning one off needs an operator's key");
        }
        Desk before = editor.desk();
        return editor.change(call, new DeskChange.SetKill(kill, body.flag("on")))
                .thenApply(desk -> HttpAnswer.ok(desk.kills(), (out, kills) -> {
                    DeskJson.kills(out, kills);
                    if (liftedAtMicros(desk, kill) > liftedAtMicros(before, kill)) {
                        out.flag("breachLifted", true);
                    }
                }));
    }

    private static long liftedAtMicros(Desk desk, Kill kill) {
        Trader trader = kill.scope() == Kill.Scope.TRADER ? desk.trader(kill.name()) : null;
        return trader == null ? 0 : trader.lossCount().liftedAtMicros();
    }
}
