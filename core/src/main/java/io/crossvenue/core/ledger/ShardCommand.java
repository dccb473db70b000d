package io.crossvenue.core.ledger;

import io.crossvenue.core.StorableText;
import io.crossvenue.core.order.Note;
import java.util.List;

/** The commands that keep a shard's own books: its clock, its numbering, its alerts and its memory. */
public sealed interface ShardCommand extends Command {
    /** Something that operators should know, and that stops nothing. */
    record Alert(String by, String text) implements ShardCommand {
        public Alert {
            text = StorableText.of(text);
        }

        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.alert(new Note(atMicros, by, text));
            return true;
        }
    }

    /** Where these contracts' markets stand. */
    record RememberMarkets(List<LastMarket> markets) implements ShardCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.remember(markets);
            return true;
        }
    }

    /** What comparing these contracts' listings has shown. */
    record RememberListingChecks(List<ListingCheck> checks) implements ShardCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            checks.stream()
                    .filter(check -> ledger.desk().contract(check.contract()) != null)
                    .forEach(ledger.listingChecks()::put);
            return true;
        }
    }

    /** From here on the ledger follows these rules. Earlier entries replay under those that they were written for. */
    record AdoptRules(LedgerRules rules) implements ShardCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.adopt(rules, atMicros);
        }
    }

    /** Forgets finished orders through this version, which a majority of the replicas have stored. */
    record Evict(long through) implements ShardCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            ledger.evict(through);
            return true;
        }
    }

    /** Moves the log's clock on to a time that a majority of the replicas' clocks have reached. */
    record AdvanceClock(long toMicros) implements ShardCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.advanceClock(toMicros);
        }
    }

    /** Orders' numbers and versions go on from above this one. */
    record SkipTo(long count) implements ShardCommand {
        @Override
        public boolean applyTo(Ledger ledger, long atMicros) {
            return ledger.skipTo(count);
        }
    }
}
