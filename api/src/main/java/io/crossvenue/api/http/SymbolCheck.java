package io.crossvenue.api.http;

import io.crossvenue.api.ApiThread;
import io.crossvenue.core.Time;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.plan.ListingState;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives the venues a moment to say whether they know a contract's symbols. A venue may still list one later. */
final class SymbolCheck {
    private static final long POLL_NS = 50 * Time.MILLIS;
    private static final int POLLS = 20;

    private final ApiThread apiThread;

    SymbolCheck(ApiThread apiThread) {
        this.apiThread = apiThread;
    }

    /** The contract is saved by now, so this never fails. */
    CompletableFuture<List<String>> warnings(String contract) {
        return listings(contract, POLLS)
                .thenApply(all -> all.stream()
                        .filter(ListingState::unknownSymbol)
                        .map(each -> each.venue() + " does not know the symbol " + each.symbol())
                        .toList())
                .exceptionally(
                        failure -> List.of("the venues could not be asked about its symbols; see 'admin health'"));
    }

    private CompletableFuture<List<ListingState>> listings(String contract, int polls) {
        return apiThread.front().book(contract, Outcome.YES).thenCompose(book -> {
            if (polls == 0 || book.listings().stream().noneMatch(each -> each.state() == Book.State.AWAITED)) {
                return CompletableFuture.completedFuture(book.listings());
            }
            CompletableFuture<Void> waited = new CompletableFuture<>();
            apiThread.loop().schedule(POLL_NS, () -> waited.complete(null));
            return waited.thenCompose(none -> listings(contract, polls - 1));
        });
    }
}
