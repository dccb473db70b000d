package io.crossvenue.router.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.crossvenue.core.Refusal;
import io.crossvenue.platform.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.MarkedYAMLException;

/**
 * Reads YAML into records, strictly. A mistake is an {@link IllegalArgumentException} that names the file, the line and
 * the key. A record's own complaint is placed on the line of the key that is its first word.
 */
public final class YamlFile {
    private static final ObjectMapper YAML = YAMLMapper.builder(
                    YAMLFactory.builder().loaderOptions(roomy()).build())
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
            .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
            .addModule(new SimpleModule()
                    .addSerializer(Address.class, ToStringSerializer.instance)
                    .addSerializer(Path.class, ToStringSerializer.instance)
                    .addDeserializer(Address.class, new AddressReader()))
            .build();

    private YamlFile() {}

    public static <T> T read(Path file, Class<T> type) {
        String text;
        try {
            text = Text.decode(Text.bytesOf(file));
        } catch (Refusal e) {
            throw new IllegalArgumentException(file + " " + e.detail(), e);
        }
        try {
            T value =
                    text.lines().allMatch(line -> line.isBlank() || line.strip().startsWith("#"))
                            ? null
                            : YAML.readValue(text, type);
            if (value == null) {
                throw new IllegalArgumentException(file + " is empty");
            }
            return value;
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(file + explain(text, e), e);
        }
    }

    public static void write(Path file, Object value) {
        try {
            YAML.writeValue(file.toFile(), value);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    private static String explain(String text, JsonProcessingException e) {
        for (Throwable cause = e; cause != null; cause = cause.getCause()) {
            if (cause instanceof MarkedYAMLException syntax) {
                return " line " + (syntax.getProblemMark().getLine() + 1) + ": not YAML: " + syntax.getProblem();
            }
        }
        if (!(e instanceof JsonMappingException mapping) || e.getCause() instanceof JsonProcessingException) {
            return " line " + e.getLocation().getLineNr() + ": " + e.getOriginalMessage();
        }
        List<String> path = mapping.getPath().stream()
                .map(step -> step.getFieldName() == null ? String.valueOf(step.getIndex()) : step.getFieldName())
                .toList();
        String complaint = complaint(mapping);
        String pointer = path.stream().map(step -> "/" + step).collect(Collectors.joining());
        int line = lineOf(text, pointer + "/" + complaint.split("[ :]", 2)[0].replace('.', '/'));
        return (line == 0 ? "" : " line " + line) + ": " + (path.isEmpty() ? "" : String.join(".", path) + ": ")
                + complaint;
    }

    private static String complaint(JsonMappingException e) {
        if (e instanceof UnrecognizedPropertyException unknown) {
            return "unknown key; the keys here are "
                    + unknown.getKnownPropertyIds().stream()
                            .map(String::valueOf)
                            .sorted()
                            .collect(Collectors.joining(", "));
        }
        if (e instanceof InvalidNullException) {
            return "must not be empty";
        }
        if (e instanceof MismatchedInputException mismatch && mismatch.getTargetType() != null) {
            return "must be " + describe(mismatch.getTargetType());
        }
        return e.getCause() == null
                ? e.getOriginalMessage()
                : String.valueOf(e.getCause().getMessage());
    }

    private static String describe(Class<?> type) {
        if (Collection.class.isAssignableFrom(type)) {
            return "a list";
        }
        return switch (type.getSimpleName().toLowerCase(Locale.ROOT)) {
            case "int", "integer", "long" -> "a whole number";
            case "bigdecimal", "double" -> "a number";
            case "boolean" -> "true or false";
            case "string" -> "text";
            default -> "a set of keys and values";
        };
    }

    /** The line of the longest part of a JSON pointer that the text has, or 0. */
    private static int lineOf(String text, String pointer) {
        int line = 0;
        int longest = 0;
        try (JsonParser parser = YAML.createParser(text)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                String here = parser.getParsingContext().pathAsPointer().toString();
                if (here.length() > longest && (pointer + "/").startsWith(here + "/")) {
                    longest = here.length();
                    line = parser.currentTokenLocation().getLineNr();
                }
            }
        } catch (IOException laterMistake) {
            return line;
        }
        return line;
    }

    /** The default of 3 MB is too little for tens of thousands of inline traders and contracts. */
    private static LoaderOptions roomy() {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(Text.BYTES_MAX);
        return options;
    }

    private static final class AddressReader extends StdScalarDeserializer<Address> {
        private static final long serialVersionUID = 1;

        AddressReader() {
            super(Address.class);
        }

        @Override
        public Address deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return Address.parse(parser.getText());
        }
    }
}
