using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>A row or a struct without bindings.</summary>
    public struct DynamicRow
    {
        internal object[] Values;

        /// <summary>A struct whose fields are the row's columns.</summary>
        public WireType Type { get; private set; }

        /// <param name="values">One for each field, in order.</param>
        public DynamicRow(WireType type, params object[] values)
        {
            if (values.Length != type.Fields.Count)
                throw new ArgumentException($"{type} has {type.Fields.Count} fields, not {values.Length}");
            (Type, Values) = (type, values);
        }

        public object this[string name]
        {
            get
            {
                for (int at = 0; at < Values.Length; at++)
                {
                    if (Type.Fields[at].Name == name) return Values[at];
                }
                throw new KeyNotFoundException($"there is no `{name}` in {Type}");
            }
        }

        internal static DynamicRow Empty(WireType type) => new DynamicRow(type, new object[type.Fields.Count]);

        internal static Field<DynamicRow>[] FieldsOf(WireType type) => type.Fields
            .Select((field, at) => Dynamic.CodecOf(field.Type).Field(field.Name, (ref DynamicRow row) => ref row.Values[at]))
            .ToArray();
    }

    /// <summary>
    /// Values without bindings. A scalar is its C# type, boxed. An option is an `Option&lt;object&gt;`, a list an `object[]`,
    /// a struct a <see cref="DynamicRow"/>, and an enum a `KeyValuePair&lt;string, object&gt;` of its variant and payload.
    /// </summary>
    public static class Dynamic
    {
        public static Codec<object> CodecOf(WireType type) => type.Kind switch
        {
            TypeKind.Bool => Boxed(Codec.Bool),
            TypeKind.U8 => Boxed(Codec.U8),
            TypeKind.U16 => Boxed(Codec.U16),
            TypeKind.U32 => Boxed(Codec.U32),
            TypeKind.U64 => Boxed(Codec.U64),
            TypeKind.I8 => Boxed(Codec.I8),
            TypeKind.I16 => Boxed(Codec.I16),
            TypeKind.I32 => Boxed(Codec.I32),
            TypeKind.I64 => Boxed(Codec.I64),
            TypeKind.F32 => Boxed(Codec.F32),
            TypeKind.F64 => Boxed(Codec.F64),
            TypeKind.String => Boxed(Codec.String),
            TypeKind.Bytes => Boxed(Codec.Bytes),
            TypeKind.Timestamp => Boxed(Codec.Timestamp),
            TypeKind.Duration => Boxed(Codec.Duration),
            TypeKind.Identity => Boxed(Codec.Identity),
            TypeKind.Option => Boxed(Codec.Option(CodecOf(type.Inner))),
            TypeKind.List => Boxed(Codec.List(CodecOf(type.Inner))),
            TypeKind.Struct when type.IsArray => Boxed(Codec.ArrayOf(CodecOf(type.Fields[0].Type), type.Fields.Count)),
            TypeKind.Struct => Boxed(Codec.Record(type.Name, () => DynamicRow.Empty(type), DynamicRow.FieldsOf(type))),
            _ => Codec.Union(type.Name, type.Fields.Select(variant => Variant(variant.Name, variant.Type)).Append(Unknown).ToArray()),
        };

        /// <summary>A variant that the type lacks has a null payload.</summary>
        private static readonly Variant<object> Unknown = Codec.Unknown<object>(
            name => new KeyValuePair<string, object>(name, null),
            value => value is KeyValuePair<string, object> { Value: null } pair ? pair.Key : null);

        private static Variant<object> Variant(string name, WireType payload) => new Variant<object>(
            name,
            value => value is KeyValuePair<string, object> pair && pair.Key == name,
            Boxed(CodecOf(payload).Wrap(value => new KeyValuePair<string, object>(name, value), pair => pair.Value)));

        private static Codec<object> Boxed<T>(Codec<T> codec) => codec.Wrap<object>(
            value => value,
            value => value is T typed ? typed : throw new ArgumentException($"`{value}` is not the C# type of {codec.Type}"));
    }
}
