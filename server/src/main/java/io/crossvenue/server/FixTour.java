package io.crossvenue.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.crossvenue.platform.Address;
import java.io.IOException;
import java.net.Socket;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Scanner;
import javax.net.ssl.SSLContext;

/** The FIX trader of the {@link ClassTour}. It logs on, and places and cancels one order. */
final class FixTour {
    private static final int ANSWER_WITHIN_MILLIS = 60_000;
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final Socket socket;
    private final Scanner answers;
    private int sent;

    private FixTour(Socket socket) throws IOException {
        this.socket = socket;
        answers = new Scanner(socket.getInputStream(), ISO_8859_1).useDelimiter("\u0001");
    }

    static void trade(SSLContext tls, Address port, String trader, String key) throws IOException {
        try (Socket socket = tls.getSocketFactory().createSocket(port.host(), port.port())) {
            socket.setSoTimeout(ANSWER_WITHIN_MILLIS);
            FixTour tour = new FixTour(socket);
            tour.ask(trader, "A", "98=0|108=120|554=" + key, "35=A");
            tour.ask(trader, "D", "11=fix|55=C0|54=1|38=1|40=2|44=0.01|59=1|60=" + now(), "150=0");
            tour.ask(trader, "AF", "584=all|585=7", "150=I");
            tour.ask(trader, "F", "11=end|41=fix|55=C0|54=1|60=" + now(), "39=4");
        }
    }

    private static String now() {
        return TIME.format(Instant.now());
    }

    /** Returns once an answer has had the awaited field. */
    private void ask(String trader, String type, String fields, String awaited) throws IOException {
        sent++;
        String body = "35=%s|49=%s|56=CROSSVENUE|34=%s|52=%s|%s|".formatted(type, trader, sent, now(), fields);
        String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
        String checkSum =
                String.format(Locale.ROOT, "10=%03d\u0001", message.chars().sum() % 256);
        socket.getOutputStream().write((message + checkSum).getBytes(ISO_8859_1));
        while (answers.hasNext()) {
            if (answers.next().equals(awaited)) {
                return;
            }
        }
        throw new IOException("no answer to 35=" + type + " had " + awaited, answers.ioException());
    }
}
