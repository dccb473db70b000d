package io.crossvenue.router.front;

import static io.crossvenue.router.front.Futures.map;

import io.crossvenue.core.gateway.VenueFunds;
import io.crossvenue.core.position.CustomerStakes;
import io.crossvenue.core.position.RemovedSymbols;
import io.crossvenue.core.position.SettlementMark;
import io.crossvenue.core.position.Settlements;
import io.crossvenue.core.position.Stakes;
import io.crossvenue.router.call.Call;
import io.crossvenue.router.call.Notice;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;

/** Reads stakes, settlements and balances from the shards that hold them. */
final class MoneyReads {
    private final ShardDispatch dispatch;

    MoneyReads(ShardDispatch dispatch) {
        this.dispatch = dispatch;
    }

    CompletableFuture<List<Stakes>> stakes(String holder, long sinceMicros) {
        return map(
                dispatch.readEveryShard(new Call.ShowStakes(holder, sinceMicros), Notice.StakesAre.class),
                all -> all.stream().map(Notice.StakesAre::stakes).toList());
    }

    CompletableFuture<CustomerStakes> customerStakes(int shard, String broker, String afterAccount, long sinceMicros) {
        return dispatch.read(
                shard,
                KeyCheck.NONE,
                new Call.ShowCustomerStakes(broker, afterAccount, sinceMicros),
                ShardReads.CONFIRMED,
                is -> ((Notice.CustomerStakesAre) is).page());
    }

    CompletableFuture<List<Settlements.Run>> settlementsAt(List<SettlementMark> places) {
        // A shard that was added after the cursor is read from its first row, so rows that it has dropped are noticed.
        SettlementMark otherwise = places.isEmpty() ? null : SettlementMark.START;
        return Futures.then(
                dispatch.everyShard(
                        Math.min(places.size(), dispatch.placed()),
                        shard -> settlements(
                                shard,
                                new Call.ShowSettlements(
                                        "",
                                        "",
                                        shard < places.size() ? places.get(shard) : otherwise,
                                        0,
                                        Settlements.BY_CURSOR))),
                starts -> starts.size() < places.size()
                        ? CompletableFuture.failedFuture(Settlements.otherHistory())
                        : CompletableFuture.completedFuture(starts));
    }

    CompletableFuture<Settlements.Run> settlements(
            int shard, String trader, String account, SettlementMark after, long throughNumber, long freedAtStart) {
        return settlements(shard, new Call.ShowSettlements(trader, account, after, throughNumber, freedAtStart));
    }

    private CompletableFuture<Settlements.Run> settlements(int shard, Call.ShowSettlements query) {
        return dispatch.read(
                shard, KeyCheck.NONE, query, ShardReads.CONFIRMED, is -> ((Notice.SettlementsAre) is).run());
    }

    CompletableFuture<List<RemovedSymbols.Row>> removedSymbols() {
        return map(
                dispatch.callEveryShard(new Call.ShowRemovedSymbols(), Notice.RemovedSymbolsAre.class),
                all -> all.stream().flatMap(shard -> shard.rows().stream()).toList());
    }

    CompletableFuture<Map<String, VenueFunds.Balance>> balances() {
        return map(
                dispatch.callEveryShard(new Call.ShowBalances(), Notice.BalancesAre.class),
                all -> all.stream()
                        .flatMap(shard -> shard.balances().entrySet().stream())
                        .collect(Collectors.toMap(
                                Map.Entry::getKey,
                                Map.Entry::getValue,
                                BinaryOperator.maxBy(Comparator.comparingLong(VenueFunds.Balance::asOfMicros)))));
    }
}
