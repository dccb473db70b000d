package io.crossvenue.fix;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK's own formats are the referee of what is written and read as bytes. */
class FixBytesTest {
    private final List<String> sent = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {3, 6})
    void fieldsAreWrittenAsTheJdkFormatsThemAndReadBack(int timeDecimals) {
        FixWriter writer = writer(timeDecimals, 2_000);
        DateTimeFormatter times = DateTimeFormatter.ofPattern(
                        "uuuuMMdd-HH:mm:ss." + "S".repeat(timeDecimals), Locale.ROOT)
                .withZone(ZoneOffset.UTC);
        Random random = new Random(1);
        for (int i = 0; i < 5_000; i++) {
            long number = random.nextLong() >> random.nextInt(64);
            int decimals = random.nextInt(7);
            long micros = random.nextLong(4_000_000_000_000_000L) / (i % 2 == 0 ? 1 : 20_000);
            String text = "x".repeat(1 + random.nextInt(600)) + (random.nextBoolean() ? "\u00e9\u20ac" : "");

            writer.begin().character(35, 'D').number(38, number).decimal(44, number, decimals);
            writer.micros(60, micros).text(20_001, text).send();

            String body = "35=D|38=" + number + "|44="
                    + BigDecimal.valueOf(number, decimals).toPlainString() + "|60="
                    + times.format(Instant.EPOCH.plus(micros, ChronoUnit.MICROS)) + "|20001=" + text + "|";
            assertThat(sent.get(i)).isEqualTo(framed(body));
            FixFields read = parse(body);
            assertThat(read.type()).isEqualTo('D');
            assertThat(read.number(38)).isEqualTo(number);
            assertThat(read.decimal(44, decimals)).isEqualTo(number);
            assertThat(read.micros(60)).isEqualTo(timeDecimals == 6 ? micros : micros / 1_000 * 1_000);
            assertThat(read.copy().text(20_001)).isEqualTo(text);
            assertThat(read.has(38 + 64) || read.has(39)).isFalse();
        }
    }

    @Test
    void theEndsOfTheRangeAreWrittenAndNothingBeyondThemIsRead() {
        writer(3, 9)
                .begin()
                .number(1, Long.MIN_VALUE)
                .decimal(2, Long.MAX_VALUE, 4)
                .decimal(3, 0, 2)
                .send();

        assertThat(sent).containsExactly(framed("1=-9223372036854775808|2=922337203685477.5807|3=0.00|"));
        assertThat(parse("1=9223372036854775807|").number(1)).isEqualTo(Long.MAX_VALUE);
        assertThatThrownBy(() -> parse("1=9223372036854775808|").number(1)).hasMessageContaining("smaller");
    }

    @Test
    void textCannotAddAFieldAndIsCutBetweenCharacters() {
        writer(3, 6)
                .begin()
                .text(1, "a\u00012=bcdef")
                .text(2, "\u0001\u20ac\u20ac")
                .send();

        assertThat(sent).containsExactly(framed("1=a 2=bc|2= \u20ac|"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"=x|", "05=x|", "5a=x|", "5|", "1234567890=x|", "|"})
    void aFieldWithNoProperTagIsADefectAndTheNextIsStillRead(String field) {
        FixFields read = parse(field + "34=7|");

        assertThat(read.defect()).isNotNull();
        assertThat(read.size()).isOne();
        assertThat(read.number(34)).isEqualTo(7);
    }

    @Test
    void scansByWordAgreeWithScansByByte() {
        Random random = new Random(2);
        for (int i = 0; i < 5_000; i++) {
            byte[] bytes = new byte[1 + random.nextInt(i % 100 == 0 ? 20_000 : 40)];
            random.nextBytes(bytes);
            for (int at = 0; i % 2 == 0 && at < bytes.length; at++) {
                bytes[at] &= (byte) 0x83;
            }
            bytes[bytes.length - 1] = FixParser.SOH;
            int from = random.nextInt(bytes.length);

            assertThat(ByteScan.checkSum(bytes, from, bytes.length))
                    .isEqualTo(IntStream.range(from, bytes.length)
                                    .map(at -> bytes[at])
                                    .sum()
                            & 0xFF);
            assertThat(ByteScan.delimiter(bytes, from))
                    .isEqualTo(new String(bytes, ISO_8859_1).indexOf(FixParser.SOH, from));
        }
    }

    @ParameterizedTest
    @CsvSource({"'', 0", ".5, 500000", ".123456789, 123456"})
    void aTimeMayHaveUpToNineDecimals(String fraction, long micros) {
        assertThat(parse("60=19700102-00:00:01" + fraction + "|").micros(60)).isEqualTo(86_401_000_000L + micros);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2027",
                "20270131-23:59:59.",
                "20270131 23:59:59",
                "2027013x-23:59:59",
                "20270131-23:59:59.12x",
                "20270131-23:59:59.1234567890",
                "20270131-23:-9:59",
                "20270230-23:59:59",
                "20270131-24:00:00"
            })
    void aTimeOfAnotherShapeOrThatDoesNotExistIsRefused(String time) {
        assertThatThrownBy(() -> parse("60=" + time + "|").micros(60)).hasMessageContaining("must be a time");
    }

    private FixWriter writer(int timeDecimals, int fieldBytesMax) {
        return new FixWriter(
                settings(timeDecimals, fieldBytesMax),
                bytes -> sent.add(UTF_8.decode(bytes).toString()));
    }

    private static FixFields parse(String body) {
        byte[] bytes = body.replace('|', '\u0001').getBytes(UTF_8);
        return new FixParser(settings(6, 2_000)).parse(bytes, 0, bytes.length);
    }

    private static String framed(String body) {
        String message = ("8=FIX.4.4|9=" + body.getBytes(UTF_8).length + "|" + body).replace('|', '\u0001');
        int sum = 0;
        for (byte each : message.getBytes(UTF_8)) {
            sum += Byte.toUnsignedInt(each);
        }
        return message + String.format(Locale.ROOT, "10=%03d\u0001", sum % 256);
    }

    private static FixSettings settings(int timeDecimals, int fieldBytesMax) {
        return new FixSettings("FIX.4.4", timeDecimals, 100, fieldBytesMax, 1 << 20, 1_000, 1);
    }
}
