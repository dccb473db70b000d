package io.crossvenue.router.format;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeResolverBuilder;
import com.fasterxml.jackson.databind.jsontype.impl.StdTypeResolverBuilder;
import com.fasterxml.jackson.dataformat.cbor.databind.CBORMapper;
import io.crossvenue.core.Hundredths;
import io.crossvenue.core.StoredAs;
import io.crossvenue.router.legacy.format.ChangedTypes;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The form of whatever has no binary one, and of all that releases up to 0.2.0 stored: a version byte, then CBOR. A record
 * is an array of its components, a member of a sealed interface is tagged with its name, and so is an enum constant. A
 * stored type may therefore gain components at its end, and may never be reordered. It
 * may be renamed only with {@link StoredAs}.
 */
public final class Cbor {
    public static final int VERSION = 1;

    private static final ObjectMapper MAPPER = CBORMapper.builder()
            .annotationIntrospector(new RecordsAsArrays())
            .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .addModule(ChangedTypes.readers())
            .build();

    private Cbor() {}

    public static byte[] encode(Object value) {
        try {
            ByteArrayOutputStream out = new ByteArrayOutputStream(512);
            out.write(VERSION);
            MAPPER.writeValue(out, value);
            return out.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Works out how to read the type, which its first decoding would otherwise wait for. */
    public static void prepare(Class<?> type) {
        MAPPER.readerFor(type);
    }

    /** Throws {@link UncheckedIOException} if the bytes are anything else. */
    public static <T> T decode(byte[] bytes, Class<T> type) {
        try {
            if (bytes.length == 0 || bytes[0] != VERSION) {
                throw new IOException(type.getSimpleName() + " is not in format version " + VERSION);
            }
            T value = MAPPER.readValue(bytes, 1, bytes.length - 1, type);
            if (value == null) {
                throw new IOException(type.getSimpleName() + " is missing");
            }
            return value;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The records that a value of this type can be. */
    static Stream<Class<?>> members(Class<?> type) {
        return type.isSealed() ? Stream.of(type.getPermittedSubclasses()).flatMap(Cbor::members) : Stream.of(type);
    }

    /** Stands in for annotations, so that the core needs none. */
    private static final class RecordsAsArrays extends NopAnnotationIntrospector {
        private static final long serialVersionUID = 1;

        @Override
        public JsonFormat.Value findFormat(Annotated type) {
            return type instanceof AnnotatedClass && type.getRawType().isRecord()
                    ? JsonFormat.Value.forShape(JsonFormat.Shape.ARRAY)
                    : JsonFormat.Value.empty();
        }

        @Override
        public @Nullable TypeResolverBuilder<?> findTypeResolver(
                MapperConfig<?> config, AnnotatedClass type, JavaType base) {
            Class<?> raw = type.getRawType();
            // A member is asked about when it is written on its own, and must carry its tag then too.
            return Stream.concat(Stream.of(raw), Stream.of(raw.getInterfaces()))
                            .anyMatch(each -> each.isInterface() && each.isSealed())
                    ? new StdTypeResolverBuilder()
                            .init(JsonTypeInfo.Id.NAME, null)
                            .inclusion(JsonTypeInfo.As.WRAPPER_ARRAY)
                    : null;
        }

        @Override
        public @Nullable Object findSerializer(Annotated member) {
            return member.hasAnnotation(Hundredths.class) ? StoredSize.Writer.class : null;
        }

        @Override
        public @Nullable Object findDeserializer(Annotated member) {
            return member.hasAnnotation(Hundredths.class) ? StoredSize.Reader.class : null;
        }

        @Override
        public List<NamedType> findSubtypes(Annotated type) {
            return members(type.getRawType()).map(RecordsAsArrays::tagged).toList();
        }

        private static NamedType tagged(Class<?> member) {
            StoredAs renamed = member.getAnnotation(StoredAs.class);
            return new NamedType(member, renamed == null ? member.getSimpleName() : renamed.value());
        }
    }
}
