package io.crossvenue.venue.engine;

import io.crossvenue.venue.account.Account;
import io.crossvenue.venue.book.Books;
import io.crossvenue.venue.book.Listings;
import io.crossvenue.venue.child.CorrectionLog;
import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.child.VenueFill;
import io.crossvenue.venue.config.Fault;
import io.crossvenue.venue.config.VenueSettings;
import io.crossvenue.venue.record.Recorder;
import io.crossvenue.venue.runtime.Context;
import io.crossvenue.venuefix.orders.Quantities;
import io.crossvenue.venuefix.orders.Reply;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The faults that change a fill some time after it: a bust, and a corrected price. Neither changes the child's cumulative
 * size or puts size back on the book.
 */
final class Corrector {
    /** Prices are in ten-thousandths of a dollar, and fees in millionths. */
    private static final long MICROS_PER_PRICE_UNIT = 100;

    private static final int CENT = 100;

    private final Context context;
    private final Books books;
    private final Account account;
    private final Recorder recorder;
    private final BiConsumer<VenueChild, Reply.Trade> report;
    private final RandomGenerator draws;
    private CorrectionLog log = new CorrectionLog();

    Corrector(
            Context context,
            Books books,
            Account account,
            Recorder recorder,
            BiConsumer<VenueChild, Reply.Trade> report) {
        this.context = context;
        this.books = books;
        this.account = account;
        this.recorder = recorder;
        this.report = report;
        draws = context.random("corrections");
    }

    CorrectionLog log() {
        return log;
    }

    void resume(CorrectionLog earlier) {
        log = earlier;
    }

    void filled(VenueChild child, VenueFill fill) {
        if (context.settings().protocol() == VenueSettings.Protocol.KALSHI) {
            return; // It has no message for a correction.
        }
        if (strikes(Fault.BUST)) {
            later(child, fill, null);
        } else if (strikes(Fault.PRICE_CORRECTION)) {
            improve(child, fill);
        }
    }

    /** By a cent, and only if the desk gains net of the new fee, so that a correction breaks no limit. */
    private void improve(VenueChild child, VenueFill fill) {
        int price = fill.price() + (child.order().buy() ? -CENT : CENT);
        Listings.Terms terms = books.listings().of(child.contract());
        if (terms.validPrice(price)) {
            long feeMicros = terms.chargeMicros(
                    context.settings().fee(),
                    price,
                    fill.size(),
                    fill.maker(),
                    child.order().buy());
            if (feeMicros - fill.feeMicros() <= CENT * MICROS_PER_PRICE_UNIT * fill.size() / Quantities.ONE) {
                later(
                        child,
                        fill,
                        new VenueFill(fill.number(), fill.atMicros(), price, fill.size(), feeMicros, fill.maker()));
            }
        }
    }

    private boolean strikes(Fault fault) {
        double share = context.inForce().faults().share(fault);
        return share > 0 && draws.nextDouble() < share;
    }

    /** Without a new price, it is a bust. */
    private void later(VenueChild child, VenueFill fill, @Nullable VenueFill repriced) {
        boolean bust = repriced == null;
        long holdNs = Context.nanos(context.inForce().faults().lateMsAt(draws.nextDouble()));
        context.loop().schedule(holdNs, () -> {
            String venue = context.config().name();
            long now = context.clock().now();
            Reply.Trade trade = Objects.requireNonNullElse(repriced, fill)
                    .asTrade(context.config())
                    .corrected(new Reply.Correction(venue + "-c" + (log.size() + 1), bust, now));
            context.host().count(bust ? Fault.BUST : Fault.PRICE_CORRECTION);
            log.add(child.session(), new CorrectionLog.Entry(child.id(), trade, now));
            account.unbook(child.contract(), child.order().buy(), fill);
            if (repriced != null) {
                account.book(child.contract(), child.order().buy(), repriced);
            }
            recorder.correction(child, trade);
            report.accept(child, trade);
        });
    }
}
