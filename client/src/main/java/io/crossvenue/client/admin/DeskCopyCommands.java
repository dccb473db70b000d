package io.crossvenue.client.admin;

import com.fasterxml.jackson.databind.JsonNode;
import io.crossvenue.client.ApiClient;
import io.crossvenue.client.Printer;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Ending a fork of the desk's settings. */
final class DeskCopyCommands {
    private DeskCopyCommands() {}

    @Command(name = "copies", description = "Show how the copies of a forked desk differ, or what a pick has dropped.")
    static final class Show extends OperatorCommand {
        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(api.get(admin("copies")), (out, desk) -> {
                if (desk.path("forked").asBoolean()) {
                    out.line(desk, "The desk has forked. Keep one of these copies with 'admin pick COPY'.");
                    print(out, desk, "Copy {id}");
                } else {
                    out.line(desk, "The desk is not forked.");
                    print(out, desk, "Dropped copy {id}");
                }
            });
        }
    }

    @Command(
            name = "pick",
            description = "Keep one copy of a forked desk. The kills and revocations of every copy stand.")
    static final class Pick extends OperatorCommand {
        @Parameters(paramLabel = "COPY", description = "Its id, as 'admin copies' shows it.")
        String copy = "";

        @Override
        protected void run(ApiClient api) throws IOException, InterruptedException {
            show(api.call("POST", admin("copies", "pick"), body().put("copy", copy)), (out, desk) -> {
                out.line(
                        body().put("copy", copy),
                        "Kept copy {copy}. Repeat the dropped edits that you still want, then run 'admin unkill desk'.");
                print(out, desk, "Dropped copy {id}");
            });
        }
    }

    private static void print(Printer out, JsonNode desk, String title) {
        for (JsonNode copy : desk.path("copies")) {
            out.gap()
                    .line(copy, title)
                    .section("Its changes since the fork", copy.path("changes"), "number at by summary")
                    .section("What only it has", copy.path("rows"), "summary");
            if (!copy.path("lostCosts").isEmpty()) {
                out.gap()
                        .line(
                                copy,
                                "If you pick this one, these contracts' costs may not come back exactly: {lostCosts}");
            }
        }
    }
}
