package io.crossvenue.router.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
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
import org.yaml.snakeyaml.LoaderOptions;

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
            .addHandler(new NumbersAsNames())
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
            throw new IllegalArgumentException(file + new YamlMistake(YAML, text).explain(e), e);
        }
    }

    public static void write(Path file, Object value) {
        try {
            YAML.writeValue(file.toFile(), value);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    /** The default of 3 MB is too little for tens of thousands of inline traders and contracts. */
    private static LoaderOptions roomy() {
        LoaderOptions options = new LoaderOptions();
        options.setCodePointLimit(Text.BYTES_MAX);
        return options;
    }

    /** Where a record can be written as just its name, that name may look like a number. */
    private static final class NumbersAsNames extends DeserializationProblemHandler {
        @Override
        public Object handleMissingInstantiator(
                DeserializationContext context,
                Class<?> type,
                ValueInstantiator creators,
                JsonParser parser,
                String why)
                throws IOException {
            return creators != null
                            && creators.canCreateFromString()
                            && parser.currentToken().isScalarValue()
                    ? creators.createFromString(context, parser.getText())
                    : NOT_HANDLED;
        }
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
