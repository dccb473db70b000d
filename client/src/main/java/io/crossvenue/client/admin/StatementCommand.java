package io.crossvenue.client.admin;

import io.crossvenue.client.ApiClient;
import io.crossvenue.client.FillDownload;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Writes one day's statement. Nothing is written until all of it has arrived. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
@Command(
        name = "statement",
        description =
                "Write a day's positions, trades, fees, payouts and profit as CSV, by trader, account, contract and venue.")
final class StatementCommand extends OperatorCommand {
    @Option(
            names = "--date",
            required = true,
            paramLabel = "YYYY-MM-DD",
            description = "The day. One that is not over gives what there is so far.")
    LocalDate date;

    @Option(
            names = "--cut-off",
            paramLabel = "HH:MM",
            description = "When the day ends on that date. Default: the midnight after it.")
    LocalTime cutOff = LocalTime.MIDNIGHT;

    @Option(names = "--zone", description = "Such as America/New_York. Default: UTC.")
    ZoneId zone = ZoneId.of("UTC");

    @Option(names = "--trader", description = "Only this trader's rows.")
    @Nullable
    String trader;

    @Option(names = "--account", description = "Only this customer's rows, of a broker.")
    @Nullable
    String account;

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        Refusal.require(!json, "statement writes CSV");
        LocalDate last = cutOff.equals(LocalTime.MIDNIGHT) ? date.plusDays(1) : date;
        printFile(FillDownload.ofSpan(
                        api,
                        admin("statement"),
                        cutOffOn(last.minusDays(1)),
                        cutOffOn(last),
                        ApiClient.andIfGiven("trader", trader) + ApiClient.andIfGiven("account", account))
                .rows());
    }

    private Instant cutOffOn(LocalDate day) {
        return day.atTime(cutOff).atZone(zone).toInstant();
    }
}
