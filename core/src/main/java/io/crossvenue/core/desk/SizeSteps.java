package io.crossvenue.core.desk;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import java.util.stream.Stream;

/** The rules for venues that fill fractions of a contract. A desk with whole steps alone always meets them, as every earlier release's does. */
final class SizeSteps {
    private SizeSteps() {}

    /** Throws a {@link Refusal} if the change has left the desk with terms under which nothing could be routed. */
    static void check(Desk next, DeskChange change, long wallMicros) {
        boolean ofVenues = Stream.of(
                        DeskChange.PutVenues.class,
                        DeskChange.SetFee.class,
                        DeskChange.AnnounceFee.class,
                        DeskChange.WithdrawFee.class)
                .anyMatch(kind -> DeskChanges.each(change, kind).findAny().isPresent());
        if (ofVenues) {
            next.venues().forEach(venue -> check(venue.name(), venue, ListingTerms.NONE, wallMicros));
        }
        Stream<Contract> contracts = ofVenues
                ? next.contracts().stream()
                : DeskChanges.each(change, DeskChange.PutContracts.class).flatMap(put -> put.contracts().stream());
        contracts.forEach(contract -> contract.terms().forEach((name, terms) -> {
            VenueTerms venue = next.venue(name);
            if (venue != null) {
                check(contract.name() + " on " + name, venue, terms, wallMicros);
            }
        }));
    }

    static void check(String subject, VenueTerms venue, ListingTerms terms, long wallMicros) {
        long step = terms.sizeStepAt(venue);
        Refusal.require(step >= venue.sizeStep(), subject + " cannot have a finer sizeStep than its venue's");
        if (step < Sizes.ONE) {
            ListingRules.of(venue, terms, wallMicros)
                    .possibleFees()
                    .forEach(fee -> Refusal.require(
                            !fee.swallows(step),
                            "%s would round a fill of %s contracts by up to $%s, which is a dollar or more for each contract, so no child could keep its limit; lower roundTo or raise sizeStep"
                                    .formatted(subject, Sizes.text(step), Dollars.moneyText(fee.roundToMicros()))));
        }
    }
}
