package io.crossvenue.api.json;

import io.crossvenue.core.desk.Contract;
import io.crossvenue.core.desk.DeskChange;
import io.crossvenue.core.desk.DeskChanges;
import io.crossvenue.core.desk.DeskVersion;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.desk.Payout;
import io.crossvenue.core.desk.Retired;
import io.crossvenue.core.desk.Revision;
import io.crossvenue.core.desk.SelfTrade;
import io.crossvenue.core.desk.SelfTradeScope;
import io.crossvenue.core.desk.VenueTerms;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeParts;
import io.crossvenue.core.money.Sizes;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A change to the desk in one line, for the history and the log. It never holds a key or its whole hash. */
public final class ChangeSummary {

    private ChangeSummary() {}

    public static void revision(JsonOut out, Revision revision) {
        out.number("number", revision.number())
                .text("by", revision.by())
                .time("at", revision.atMicros())
                .text("summary", of(revision.change()));
    }

    public static String of(DeskChange change) {
        if (change instanceof DeskChange.PutVenues put) {
            return some("venues", put.venues(), ChangeSummary::venue);
        } else if (change instanceof DeskChange.PutContracts put) {
            return some("contracts", put.contracts(), ChangeSummary::contract);
        } else if (change instanceof DeskChange.Resolve resolve) {
            return some(resolve.what(), resolve.rows(), ChangeSummary::payout);
        } else if (change instanceof DeskChange.CorrectResult correct) {
            return "after its retirement, " + payout(correct.payout());
        } else if (change instanceof DeskChange.WithdrawResults withdraw) {
            return "withdrew the results of " + withdraw.contract();
        } else if (change instanceof DeskChange.Retire retire) {
            return some(retire.what(), retire.rows(), Retired::contract);
        } else if (change instanceof DeskChange.FreeNames free) {
            return some(free.what(), free.rows(), Function.identity());
        } else if (change instanceof DeskChange.Adjust adjust) {
            return some(adjust.what(), adjust.rows(), adjustment -> plain(adjustment, AdjustmentJson::terms));
        } else if (change instanceof DeskChange.PutTraders put) {
            return some(
                    "traders",
                    put.traders(),
                    trader -> trader.name()
                            + " (" + Words.of(trader.role()) + ")"
                            + trader.keyHashes().stream()
                                    .map(hash -> " with key " + DeskJson.keyId(hash))
                                    .collect(Collectors.joining())
                            + (trader.limits().equals(Limits.UNSET)
                                    ? ""
                                    : " and limits " + plain(trader.limits(), DeskJson::limits))
                            + (trader.payForSpeed() == 0
                                    ? ""
                                    : " paying " + Dollars.priceText(trader.payForSpeed()) + " for speed"));
        } else if (change instanceof DeskChange.AddKey add) {
            return "issued key " + DeskJson.keyId(add.keyHash()) + " to " + add.trader();
        } else if (change instanceof DeskChange.RevokeKey revoke) {
            return "revoked " + (revoke.keyHash().isEmpty() ? "every key" : "key " + DeskJson.keyId(revoke.keyHash()))
                    + " of " + revoke.trader();
        } else if (change instanceof DeskChange.PutRevokedKeys put) {
            return counted("revoked keys", put.keyHashes().size());
        } else if (change instanceof DeskChange.SetLimits set) {
            return "set the limits of " + (set.trader().isEmpty() ? "the desk" : set.trader()) + " to "
                    + plain(set.limits(), set.trader().isEmpty() ? DeskJson::deskLimits : DeskJson::limits);
        } else if (change instanceof DeskChange.CountLosses counts) {
            return some(
                    counts.what(),
                    counts.rows(),
                    step -> step.trader() + " from " + Words.time(step.after().sinceMicros()));
        } else if (change instanceof DeskChange.BreachLossLimits all) {
            return all.rows().size() == 1
                    ? of(all.rows().get(0))
                    : some(all.what(), all.rows(), DeskChange.BreachLossLimit::trader);
        } else if (change instanceof DeskChange.BreachLossLimit breach) {
            return "found " + breach.trader() + " past the limit on daily loss, with a loss of "
                    + Dollars.moneyText(breach.count().breachMicros());
        } else if (change instanceof DeskChange.SetFee set) {
            return fee(set.venue(), FeeParts.all(set.fee()), set.fromMicros());
        } else if (change instanceof DeskChange.AnnounceFee set) {
            return fee(set.venue(), set.fee(), set.fromMicros());
        } else if (change instanceof DeskChange.WithdrawFee withdraw) {
            return "withdrew the fee of " + withdraw.venue() + " announced for " + Words.time(withdraw.fromMicros());
        } else if (change instanceof DeskChange.SetKill set) {
            return "turned " + (set.on() ? "on" : "off") + " the kill switch of "
                    + set.kill().describe();
        } else if (change instanceof DeskChange.Late late) {
            return "asked at " + Words.time(late.askedAtMicros()) + ", while shard 0 did not answer";
        } else if (change instanceof DeskChange.MissedKill missed) {
            return "cancelled the orders under the kill switch of "
                    + missed.kill().describe() + ", which has since been turned off";
        } else if (change instanceof DeskChange.Abridged rows) {
            return counted(rows.what(), rows.rows());
        } else if (change instanceof DeskChange.Confirmed confirmed) {
            return of(confirmed.rows()).replaceFirst("^set", "confirmed");
        } else if (change instanceof DeskChange.Repaired repair) {
            return repair.note();
        } else if (change instanceof DeskChange.Forked fork) {
            return "found the copies "
                    + fork.copies().stream().map(DeskVersion::id).toList();
        } else if (change instanceof DeskChange.OpenShard open) {
            return "opened shard " + open.shard().shard() + (open.shard().reserved() ? " (reserved)" : "");
        } else if (change instanceof DeskChange.DoubtHashes) {
            return "noted that any contract may have traded on another shard before a restore";
        } else if (change instanceof DeskChange.Picked pick) {
            return "picked copy " + pick.copy() + " of the forked desk";
        }
        return ((DeskChange.Together) change)
                .changes().stream()
                        .filter(part -> !DeskChanges.isGuard(part))
                        .map(ChangeSummary::of)
                        .filter(summary -> !summary.isEmpty())
                        .collect(Collectors.joining("; "));
    }

    /** One row of the desk, with the fees, titles and results that a change's summary leaves out. */
    public static String ofRow(DeskChange row) {
        if (row instanceof DeskChange.PutVenues put) {
            VenueTerms venue = put.venues().get(0);
            return of(row) + " with " + plain(venue, DeskJson.venue(0));
        } else if (row instanceof DeskChange.PutContracts put
                && !put.rows().get(0).title().isEmpty()) {
            return of(row) + " titled " + Words.quoted(put.rows().get(0).title());
        } else if (row instanceof DeskChange.Retire retire) {
            return of(row)
                    + retire.rows().get(0).results().words().stream()
                            .map(word -> "; " + payout(word))
                            .collect(Collectors.joining());
        } else if (row instanceof DeskChange.PutRevokedKeys put) {
            return "revoked key " + DeskJson.keyId(put.rows().get(0));
        }
        return of(row);
    }

    private static String fee(String venue, FeeParts fee, long fromMicros) {
        return "set the fee of " + venue + (fromMicros == 0 ? "" : " from " + Words.time(fromMicros)) + " to "
                + plain(fee, DeskJson::feeParts);
    }

    private static String venue(VenueTerms venue) {
        return "%s (%s, tick %s, %d messages/s, %d queries/s)"
                        .formatted(
                                venue.name(),
                                Words.of(venue.finality()),
                                Dollars.priceText(venue.tick()),
                                venue.messagesPerSec(),
                                venue.queriesPerSec())
                + (venue.retired() ? " retired" : "")
                + (venue.sizeStep() == Sizes.ONE ? "" : " in steps of " + Sizes.text(venue.sizeStep()))
                + (venue.selfTrade() == SelfTrade.CANCEL_NEW ? "" : " " + Words.of(venue.selfTrade()))
                + (venue.selfTradeScope() == SelfTradeScope.DESK ? "" : " by account");
    }

    private static String contract(Contract contract) {
        return symbols(contract)
                + (contract.event().isEmpty() ? "" : " in " + contract.event())
                + (contract.closesAtMicros() == 0 ? "" : " until " + Words.time(contract.closesAtMicros()))
                + contract.confirmed().stream()
                        .map(listing -> " confirmed on " + listing.venue())
                        .collect(Collectors.joining())
                + contract.terms().entrySet().stream()
                        .map(set -> " on " + set.getKey() + " " + plain(set.getValue(), DeskJson::listingTerms))
                        .collect(Collectors.joining());
    }

    private static String payout(Payout payout) {
        return payout.contract()
                + (payout.isWithdrawal() ? " has no result" : " pays " + Dollars.priceText(payout.price()))
                + (payout.venue().equals(Payout.ALL_VENUES) ? "" : " on " + payout.venue());
    }

    private static String symbols(Contract contract) {
        return contract.listings().isEmpty()
                ? contract.name()
                : contract.listings().stream()
                        .map(listing -> listing.venue() + " " + listing.symbol() + " " + Words.of(listing.outcome()))
                        .collect(Collectors.joining(", ", contract.name() + " (", ")"));
    }

    private static <T> String some(String what, List<T> all, Function<T, String> describe) {
        return all.size() > DeskChanges.NAMED_ROWS_MAX
                ? counted(what, all.size())
                : all.stream().map(describe).collect(Collectors.joining(", ", "set " + what + ": ", ""));
    }

    private static String counted(String what, int rows) {
        return "set " + rows + " " + what;
    }

    private static <T> String plain(T value, JsonOut.Shape<T> shape) {
        return JsonOut.render(value, shape)
                .toString()
                .replace("\":", " ")
                .replace("\"", "")
                .replace(",", ", ");
    }
}
