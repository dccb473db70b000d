package io.crossvenue.lab.sim;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.Kill;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.LossCount;
import io.crossvenue.core.desk.Resolution;
import io.crossvenue.core.desk.Trader;
import io.crossvenue.core.desk.TradingDay;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.plan.MergedBook;
import io.crossvenue.core.position.Valuation;
import io.crossvenue.lab.audit.Violations;
import io.crossvenue.lab.scenario.Scenario;
import io.crossvenue.router.front.Front;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Judges the limit on daily loss once the traders have left. It then lifts every breach, so that later stories can trade.
 *
 * <ul>
 *   <li>{@code breach-missed}: A trader's loss was over the limit for three seconds, and no breach is in force. The loss is
 *       the greater of what its positions show, and what is sure from the venues' records and true prices.
 *   <li>{@code breach-invented}: An order was stopped for a breach that the desk never had, a broker was found in breach,
 *       or the loss that was found is within the limit, or is more than its fills and the true prices allow.
 *   <li>{@code breach-ignored}: A shard took an order that is not a close after it had stopped another of that trader's for
 *       the breach.
 * </ul>
 */
final class LossCheck {
    /** How traders stood when they had left. */
    enum Happening {
        TRADER_IN_BREACH,
        TRADER_WITHIN_THE_LIMIT
    }

    private static final int LOOKS = 30;
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final long RETRY_NS = 100_000_000;
    private static final Limits OUT_OF_REACH =
            new Limits(0, 0, 0, 0, 0, 0, 0, 0, 100_000_000_000_000L, TradingDay.MIDNIGHT_UTC);

    private final AfterTrading after;
    private final Violations violations;
    private final TrueLosses truth;
    private final Judge judge;
    private final List<String> traders;

    LossCheck(AfterTrading after, TrueLosses truth, Violations violations) {
        this.truth = truth;
        this.after = after;
        this.violations = violations;
        judge = new Judge(
                after.scenario().deskLimits().dailyLossMicros(),
                after.cluster()::shardOf,
                violations,
                after.world()::count);
        traders = IntStream.range(0, after.scenario().traders())
                .mapToObj(Scenario::traderName)
                .toList();
    }

    void check(List<Order> heard) {
        truth.lookFromNow();
        Map<String, Long> shown = shownOverTheLimit();
        Desk desk = ask(Front::confirmDesk);
        if (desk == null) {
            return;
        }
        for (String name : traders) {
            Trader trader = Objects.requireNonNull(desk.trader(name));
            List<Order> own = heard.stream()
                    .filter(order -> order.key().trader().equals(name))
                    .toList();
            long least = Math.max(truth.atLeast(own, desk), shown.getOrDefault(name, 0L));
            judge.trader(trader, least, truth.atMost(own, desk, judge.shardOf), own);
        }
        for (String name : traders) {
            if (!desk.isBroker(name)) {
                change(new DeskChange.SetLimits(name, OUT_OF_REACH));
                change(new DeskChange.SetKill(new Kill(Kill.Scope.TRADER, name), false));
            }
        }
    }

    /** Judges what has been read of one trader. */
    record Judge(long limitMicros, ToIntFunction<String> shardOf, Violations violations, Consumer<Happening> count) {
        void trader(Trader trader, long leastLossMicros, long mostLossMicros, List<Order> orders) {
            LossCount loss = trader.lossCount();
            List<Order> stopped = orders.stream()
                    .filter(order -> order.stop() == Stop.LOSS_LIMIT)
                    .toList();
            if (loss.breachedAtMicros() != 0 && (trader.broker() || loss.breachMicros() <= limitMicros)) {
                violations.add("breach-invented", trader.describeBreach());
            }
            if (loss.liftedAtMicros() != 0) {
                return; // Turning its kill switch off began a count that its positions do not show.
            }
            if (loss.breachMicros() > mostLossMicros) {
                violations.add(
                        "breach-invented",
                        trader.describeBreach() + ", and has lost at most " + Dollars.moneyText(mostLossMicros));
            }
            if (loss.breachedAtMicros() != 0) {
                count.accept(Happening.TRADER_IN_BREACH);
                stopped.forEach(order -> checkNoneOpensAfter(order, orders));
            } else if (!stopped.isEmpty()) {
                violations.add("breach-invented", stopped.get(0).id() + " was stopped, and its trader has no breach");
            } else if (leastLossMicros > limitMicros && !trader.broker()) {
                violations.add("breach-missed", trader.name() + " has lost " + Dollars.moneyText(leastLossMicros));
            } else if (!trader.broker()) {
                count.accept(Happening.TRADER_WITHIN_THE_LIMIT);
            }
        }

        private void checkNoneOpensAfter(Order stopped, List<Order> orders) {
            orders.stream()
                    .filter(order -> shardOf.applyAsInt(order.key().contract())
                            == shardOf.applyAsInt(stopped.key().contract()))
                    .filter(order -> order.timeline().firstVersion() > stopped.version())
                    .filter(order -> !order.submitted().options().reduceOnly())
                    .forEach(order -> violations.add("breach-ignored", order.id() + " came after " + stopped.id()));
        }
    }

    /** The least loss that each trader's positions showed, for those who had no breach and were over the limit at every look. */
    private Map<String, Long> shownOverTheLimit() {
        Desk desk = ask(Front::confirmDesk);
        if (desk == null) {
            return Map.of();
        }
        Map<String, Long> least = new LinkedHashMap<>();
        traders.stream()
                .filter(name -> !desk.isBroker(name)
                        && Objects.requireNonNull(desk.trader(name)).breachedAtMicros() == 0)
                .forEach(name -> least.put(name, Long.MAX_VALUE));
        for (int look = 0; look < LOOKS; look++) {
            least.replaceAll((name, loss) -> Math.min(loss, shownLoss(name, desk)));
            least.values().removeIf(loss -> loss <= judge.limitMicros);
            after.world().runFor(BETWEEN_LOOKS);
        }
        return least;
    }

    /** It is 0 if a position has no mark, or one that the limit need not go by. */
    private long shownLoss(String trader, Desk desk) {
        Front.PositionPage page =
                ask(front -> front.positions(trader, "", "", after.scenario().allContracts()));
        if (page == null) {
            return 0;
        }
        long loss = -page.retired().realizedMicros();
        for (Valuation row : page.rows()) {
            loss -= row.realizedMicros() + row.unrealizedMicros();
        }
        boolean unsure = loss > judge.limitMicros
                && page.rows().stream().anyMatch(row -> row.unmarked() > 0 || !limitSharesItsMark(row, desk));
        return unsure ? 0 : loss;
    }

    /** The limit goes by a result if there is one, and by its last mark while a venue is missing. A position shows the middle of the rest. */
    private boolean limitSharesItsMark(Valuation row, Desk desk) {
        Resolution results = desk.ends().lastResults(row.name());
        if (!results.isEmpty()) {
            return row.byVenue().entrySet().stream()
                    .allMatch(part -> part.getValue() == 0 || results.on(part.getKey()) != null);
        } else if (row.size() == 0) {
            return true;
        }
        MergedBook book = ask(front -> front.book(row.name(), Outcome.YES));
        return book != null
                && book.listings().stream()
                        .allMatch(listing -> listing.state() == Book.State.UNLISTED
                                || (listing.state() == Book.State.OPEN && !listing.halted()));
    }

    private void change(DeskChange change) {
        ask(front -> front.change(SimCluster.OPERATOR, change));
    }

    private <T> @Nullable T ask(Function<Front, CompletableFuture<T>> request) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        insist(request, answer, 0);
        if (!after.world().runUntil(answer::isDone, PATIENCE)) {
            answer.cancel(false);
            violations.add("not-recovered", "no router answered a call about the limit on daily loss");
            return null;
        }
        return answer.join();
    }

    private <T> void insist(Function<Front, CompletableFuture<T>> request, CompletableFuture<T> answer, int turn) {
        List<SimRouter> routers = after.cluster().routers;
        if (!answer.isDone()) {
            Channel.callOnce(
                    after.desk(),
                    routers.get(turn % routers.size()),
                    request,
                    answer::complete,
                    why -> after.desk().schedule(RETRY_NS, () -> insist(request, answer, turn + 1)));
        }
    }
}
