package io.crossvenue.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.std.StdScalarDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.crossvenue.platform.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.Tag;

/**
 * Reads YAML into records, strictly. A mistake is an {@link IllegalArgumentException} that names the file, the line and
 * the key. A record's own complaint is placed on the line of the key that is its first word.
 */
public final class YamlFile {
    private static final ObjectMapper READER = YamlTree.strictMapper()
            .addHandler(new NumberForRecord())
            .addModule(new SimpleModule().addDeserializer(Address.class, new AddressReader()))
            .build();

    private static final ObjectMapper WRITER = YAMLMapper.builder()
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
            .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
            .addModule(new SimpleModule()
                    .addSerializer(Address.class, ToStringSerializer.instance)
                    .addSerializer(Path.class, ToStringSerializer.instance))
            .build();

    private YamlFile() {}

    public static <T> T read(Path file, Class<T> type) {
        YamlTree tree;
        try {
            tree = new YamlTree(Text.read(file), YamlFile::asWritten);
        } catch (YamlTree.Mistake e) {
            throw new IllegalArgumentException(file + " line " + e.line() + ": " + e.getMessage(), e);
        }
        if (tree.root().isMissingNode()) {
            throw new IllegalArgumentException(file + " is empty");
        }
        try {
            return READER.treeToValue(tree.root(), type);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(file + new YamlMistake(tree.lines()).explain(e), e);
        }
    }

    public static void write(Path file, Object value) {
        try {
            WRITER.writeValue(file.toFile(), value);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
    }

    /** A value stays text until its key gives it a type, so 0042 is that symbol or the number 42, and never octal. */
    private static JsonNode asWritten(ScalarNode scalar) {
        if (scalar.getTag().equals(Tag.NULL) || scalar.getValue().equals("null")) {
            throw new YamlTree.Mistake(
                    YamlTree.line(scalar),
                    "'" + scalar.getValue() + "' is not a value; give one, or leave the key out");
        }
        return TextNode.valueOf(scalar.getValue());
    }

    /** Reads a number that stands for a record, such as a fixed delay. */
    private static final class NumberForRecord extends DeserializationProblemHandler {
        @Override
        public Object handleMissingInstantiator(
                DeserializationContext context,
                Class<?> type,
                ValueInstantiator creators,
                JsonParser parser,
                String why)
                throws IOException {
            return creators != null && creators.canCreateFromDouble()
                    ? creators.createFromDouble(context, context.readValue(parser, Double.class))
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
