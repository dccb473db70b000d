package io.crossvenue.client.trade;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import io.crossvenue.client.FillDownload;
import io.crossvenue.client.TimeRange;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Saves fills as CSV. Nothing is written until the whole export has arrived. */
@Command(name = "export", description = "Export fills or payouts as CSV: yours, or with --desk everyone's.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExportCommand extends ApiCommand {
    @Mixin
    TimeRange range;

    @Option(names = "--desk", description = "Everyone's fills. It needs an auditor's or an operator's key.")
    boolean desk;

    @Option(names = "--settlements", description = "What results have paid, in place of fills.")
    boolean settlements;

    @Option(
            names = "--covered",
            description =
                    "With --settlements from the start: add an empty row for each contract that the export covers.")
    boolean covered;

    @Option(names = "--account", description = "Only this account's.")
    @Nullable
    String account;

    @Option(names = "--out", paramLabel = "FILE", description = "Replaces this file. Default: standard output.")
    @Nullable
    Path file;

    @Option(
            names = "--after",
            paramLabel = "CURSOR",
            description =
                    "Only what was booked after an earlier export, whose cursor this is. '' starts from the first row.")
    @Nullable
    String after;

    @Option(
            names = "--cursor-file",
            paramLabel = "FILE",
            description =
                    "Take that cursor from this file, if it exists, and save the next one there. Successive exports then have every row once.")
    @Nullable
    Path cursorFile;

    @Override
    protected boolean needsOperator() {
        return desk;
    }

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        Refusal.require(!json, "export writes CSV; for JSON, use 'list --json'");
        String path = (desk ? "/v1/admin/" : "/v1/") + (settlements ? "settlements" : "fills");
        Refusal.require(settlements || !covered, "--covered needs --settlements");
        String filters = ApiClient.andIfGiven("account", account) + (covered ? "&covered=true" : "");
        if (after == null && cursorFile == null && !settlements) {
            save(FillDownload.ofSpan(api, path, range.from, range.to, filters).rows());
            return;
        }
        Refusal.require(
                range.from == null && range.to == null,
                settlements
                        ? "settlements go by a cursor, and take no --from or --to"
                        : "give either a cursor, or --from and --to");
        FillDownload.Fetched fetched = FillDownload.after(api, path, lastCursor(), filters);
        save(fetched.rows());
        if (cursorFile == null) {
            err().println("The next export takes --after " + fetched.cursor());
        } else {
            Path next = Path.of(cursorFile + ".new");
            Files.writeString(next, fetched.cursor() + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
            Files.move(next, cursorFile, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private String lastCursor() throws IOException {
        if (after != null) {
            return after;
        }
        return cursorFile != null && Files.exists(cursorFile)
                ? Files.readString(cursorFile).strip()
                : "";
    }

    /** The rows must be safe before the cursor moves past them. */
    private void save(Path fetched) throws IOException {
        if (file == null) {
            printFile(fetched);
        } else {
            try (FileChannel whole = FileChannel.open(file, WRITE, CREATE, TRUNCATE_EXISTING)) {
                Files.copy(fetched, Channels.newOutputStream(whole));
                if (Files.isRegularFile(file)) {
                    whole.force(true);
                }
            }
        }
    }
}
