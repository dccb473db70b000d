package io.crossvenue.outside;

import io.crossvenue.outside.check.History;
import io.crossvenue.outside.check.Promise;
import io.crossvenue.outside.check.Tally;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Judge a record against each promise and the venues' own records.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class CheckCommand implements Callable<Integer> {
    @Option(
            names = "--record",
            required = true,
            description = "The client's record. Repeat it to add a file of outages.")
    private List<Path> records;

    @Option(names = "--clock-slack-ms", description = "How far the client's clock may be from the venues'. Default: 0.")
    private long slackMs;

    @Option(
            names = "--untimed",
            description = "Leave out every limit on how long something may take, for a slow or busy machine.")
    private boolean untimed;

    @Parameters(arity = "1..*", paramLabel = "VENUE.jsonl", description = "Every venue's record.")
    private List<Path> venues;

    @Override
    public Integer call() throws IOException {
        History history = History.read(records, venues, slackMs * 1000);
        System.out.println(history.summary());
        boolean held = true;
        for (Promise promise : Promise.values()) {
            Tally tally = untimed ? promise.judgeUntimed(history) : promise.judge(history);
            System.out.printf(
                    "%-9s %-22s %,9d checked %,7d failed%n", tally.verdict(), promise, tally.checked(), tally.failed());
            tally.examples().forEach(example -> System.out.println("    " + example));
            held &= tally.failed() == 0;
        }
        return held ? 0 : 1;
    }
}
