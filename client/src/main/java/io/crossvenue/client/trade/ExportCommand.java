package io.crossvenue.client.trade;

import io.crossvenue.client.ApiClient;
import io.crossvenue.client.ApiCommand;
import io.crossvenue.client.FillDownload;
import io.crossvenue.client.TimeRange;
import io.crossvenue.core.Refusal;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Saves fills as CSV. Nothing is written until the whole export has arrived. */
@Command(name = "export", description = "Export fills as CSV: yours, or with --desk everyone's.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class ExportCommand extends ApiCommand {
    @Mixin
    TimeRange range;

    @Option(names = "--desk", description = "Everyone's fills. Needs an operator's key.")
    boolean desk;

    @Option(names = "--out", paramLabel = "FILE", description = "Replaces this file. Default: standard output.")
    @Nullable
    Path file;

    @Override
    protected boolean needsOperator() {
        return desk;
    }

    @Override
    protected void run(ApiClient api) throws IOException, InterruptedException {
        Refusal.require(!json, "export writes CSV; for JSON, use 'list --json'");
        Path fetched = FillDownload.fetch(api, desk ? "/v1/admin/fills" : "/v1/fills", range.from, range.to);
        if (file == null) {
            try (Reader rows = Files.newBufferedReader(fetched)) {
                rows.transferTo(out());
            }
        } else {
            try (OutputStream whole = Files.newOutputStream(file)) {
                Files.copy(fetched, whole);
            }
        }
    }
}
