package io.crossvenue.config;

import io.crossvenue.core.Refusal;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/** The text of files that people save. */
public final class Text {
    static final int BYTES_MAX = 64 << 20;

    private Text() {}

    /** A mistake is an {@link IllegalArgumentException} that names the file. */
    public static String read(Path file) {
        return parse(file, Text::decode);
    }

    /** Reads a file with a reader whose {@link Refusal} names a line, and adds the file's name to it. */
    public static <T> T parse(Path file, Function<byte[], T> reader) {
        try {
            return reader.apply(bytesOf(file));
        } catch (Refusal e) {
            throw new IllegalArgumentException(file + " " + e.detail(), e);
        }
    }

    static byte[] bytesOf(Path file) {
        try {
            if (Files.size(file) > BYTES_MAX) {
                throw new IllegalArgumentException(file + " is larger than " + (BYTES_MAX >> 20) + " MiB");
            }
            return Files.readAllBytes(file);
        } catch (NoSuchFileException e) {
            throw new IllegalArgumentException(file + " does not exist", e);
        } catch (AccessDeniedException e) {
            throw new IllegalArgumentException(file + " may not be read by this user", e);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot read " + file + ": " + e.getMessage(), e);
        }
    }

    /** UTF-8, unless a byte order mark says UTF-16. Anything else is refused by its line, never guessed at. */
    static String decode(byte[] bytes) {
        try (BOMInputStream in = withoutMark(new ByteArrayInputStream(bytes))) {
            String text = new String(in.readAllBytes(), charsetOf(in));
            int bad = text.replace('\0', '\uFFFD').indexOf('\uFFFD');
            if (bad >= 0) {
                long line = text.substring(0, bad + 1).lines().count();
                throw new Refusal(
                        Refusal.Kind.INVALID,
                        "line " + line + ": this is not UTF-8 text; save it as UTF-8 (in a spreadsheet, 'CSV UTF-8')");
            }
            return text;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** For a file of any length. Bytes that are not text are read as U+FFFD. */
    public static BufferedReader open(Path file) throws IOException {
        BOMInputStream in = withoutMark(Files.newInputStream(file));
        return new BufferedReader(new InputStreamReader(in, charsetOf(in)));
    }

    private static BOMInputStream withoutMark(InputStream bytes) throws IOException {
        return BOMInputStream.builder()
                .setInputStream(bytes)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
    }

    private static Charset charsetOf(BOMInputStream in) throws IOException {
        return Charset.forName(Objects.requireNonNullElse(in.getBOMCharsetName(), "UTF-8"));
    }

    /** A heading without its case, spaces and punctuation. */
    public static String folded(String heading) {
        return heading.replaceAll("[\\s\\h_.-]", "").toLowerCase(Locale.ROOT);
    }

    /** A cell without what cannot be seen at its ends. */
    public static String trimmed(String cell) {
        int from = 0;
        int to = cell.length();
        while (from < to && invisible(cell.charAt(from))) {
            from++;
        }
        while (to > from && invisible(cell.charAt(to - 1))) {
            to--;
        }
        return cell.substring(from, to);
    }

    private static boolean invisible(char c) {
        return Character.isWhitespace(c) || Character.isSpaceChar(c) || c == '\u200B' || c == '\uFEFF' || c == '\u001A';
    }
}
