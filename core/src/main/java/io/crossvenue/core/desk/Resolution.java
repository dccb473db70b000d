package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last {@link Payout} that each venue has reported for one contract, and the last that operators have given for each
 * venue or for all. Both are kept, because a venue repeats its word at every reconnection, and that must not undo an
 * operator's correction.
 *
 * @param replaced the latest of the words that no longer stand and of their withdrawals, the oldest first. Statements of earlier days need them.
 */
public record Resolution(List<Payout> words, List<Payout> replaced) {
    public static final Resolution NONE = new Resolution(List.of(), List.of());

    private static final int REPLACED_MAX = 100;

    public boolean isEmpty() {
        return words.isEmpty();
    }

    /** What stands on the venue: an operator's latest word for it, or else its own. */
    public @Nullable Payout on(String venue) {
        return words.stream()
                .filter(word -> word.venue().equals(venue) || word.venue().equals(Payout.ALL_VENUES))
                .max(Comparator.comparing((Payout word) -> !word.reported()).thenComparingLong(Payout::atMicros))
                .orElse(null);
    }

    /** What YES pays, if there is a result and the same one stands on every venue that has any. */
    public OptionalInt agreedPrice() {
        int[] prices = words.stream()
                .mapToInt(word -> Objects.requireNonNull(on(word.venue())).price())
                .distinct()
                .toArray();
        return prices.length == 1 ? OptionalInt.of(prices[0]) : OptionalInt.empty();
    }

    public @Nullable Payout reportedBy(String venue) {
        return words.stream()
                .filter(word -> word.reported() && word.venue().equals(venue))
                .findFirst()
                .orElse(null);
    }

    /** When the last word was saved or withdrawn; 0 if there is none. */
    public long lastMicros() {
        return history().mapToLong(Payout::atMicros).max().orElse(0);
    }

    /** A new word is dated after all others, whatever the clock says. One that has a date replaces only an older one. */
    Resolution with(Payout word, long nowMicros) {
        Payout dated = word.atMicros() == 0 ? word.at(Math.max(nowMicros, lastMicros() + 1)) : word;
        if (!isNews(dated)) {
            return this;
        }
        List<Payout> standing = new ArrayList<>();
        List<Payout> past = new ArrayList<>(replaced);
        words.forEach(old -> (dated.replaces(old) ? past : standing).add(old));
        (dated.isWithdrawal() ? past : standing).add(dated);
        return new Resolution(List.copyOf(standing), latest(past.stream()));
    }

    private boolean isNews(Payout dated) {
        return history().noneMatch(old -> dated.replaces(old) && old.atMicros() >= dated.atMicros());
    }

    /** Whether it has the word, or may have dropped it as too old. */
    boolean mayHaveHad(Payout word) {
        return replaced.size() == REPLACED_MAX || history().anyMatch(word::equals);
    }

    /** As it stood just before that time. Throws a {@link Refusal} if a word that stood then may have been dropped. */
    public Resolution before(long micros) {
        if (replaced.size() == REPLACED_MAX && micros <= lastMicros()) {
            throw new Refusal(
                    Refusal.Kind.CONFLICT,
                    replaced.get(0).contract() + " has had over " + REPLACED_MAX
                            + " results, and the earliest are no longer kept; begin the span after its last one");
        }
        return through(micros - 1);
    }

    Resolution through(long micros) {
        Resolution then = NONE;
        for (Payout word : history().filter(word -> word.atMicros() <= micros).toList()) {
            then = then.with(word, micros);
        }
        return then;
    }

    /** Saving these in turn makes this resolution. */
    Stream<Payout> history() {
        return Stream.concat(replaced.stream(), words.stream());
    }

    private static List<Payout> latest(Stream<Payout> old) {
        List<Payout> all = old.sorted(Comparator.comparingLong(Payout::atMicros)
                        .thenComparing(Payout::venue)
                        .thenComparing(Payout::reported))
                .toList();
        return all.subList(Math.max(0, all.size() - REPLACED_MAX), all.size());
    }
}
