package io.crossvenue.server;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;

/** What the command did, run in this process. */
record CommandRun(int exit, String out, String err) {
    /** The line is split at spaces, and the rest are whole words. */
    static CommandRun of(String line, String... more) {
        List<String> words = new ArrayList<>(List.of(line.split(" ")));
        words.addAll(List.of(more));
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exit = Crossvenue.commandLine()
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(words.toArray(String[]::new));
        return new CommandRun(exit, out.toString(), err.toString());
    }
}
