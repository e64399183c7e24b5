using System;
using System.Collections;
using System.Collections.Generic;
using System.Linq;
using System.Runtime.CompilerServices;
using System.Text;
using System.Text.RegularExpressions;

namespace Worldkeep.Tests
{
    internal sealed class JsonObject : Dictionary<string, object>
    {
        public object Get(string name) => TryGetValue(name, out object value) ? value : null;
    }

    /// <summary>.NET Standard has no JSON. Numbers are decimals, and lists are arrays of objects.</summary>
    internal static class Json
    {
        private static readonly Regex Token = new Regex(@"""(?:[^""\\]|\\.)*""|[\[\]{}]|[^\s,:\[\]{}]+");
        private static readonly ConditionalWeakTable<WireType, Codec<object>> DynamicCodecs = new();
        private const long ExactMax = (1L << 53) - 1;

        public static object Parse(string text) =>
            Parse(new Queue<string>(Token.Matches(text).Cast<Match>().Select(match => match.Value)));

        private static object Parse(Queue<string> tokens)
        {
            string token = tokens.Dequeue();
            var (items, fields) = (new List<object>(), new JsonObject());
            switch (token)
            {
                case "null": return null;
                case "true" or "false": return token == "true";
                case "[" or "{":
                    while (tokens.Peek() is not ("]" or "}"))
                    {
                        if (token == "[") items.Add(Parse(tokens));
                        else fields.Add((string)Parse(tokens), Parse(tokens));
                    }
                    return tokens.Dequeue() == "]" ? items.ToArray() : fields;
                default: return token[0] == '"' ? Regex.Unescape(token.Substring(1, token.Length - 2)) : decimal.Parse(token);
            }
        }

        public static string Format(object json) => Write(new StringBuilder(), json).ToString();

        // A transaction can have 100,000 rows, so no part is copied or goes through a regular expression.
        private static StringBuilder Write(StringBuilder text, object json)
        {
            string comma = "";
            switch (json)
            {
                case null: return text.Append("null");
                case bool flag: return text.Append(flag ? "true" : "false");
                case string or Enum or RequestId or Identity:
                    text.Append('"');
                    foreach (char letter in json.ToString())
                    {
                        if (letter is < ' ' or > '~' or '"' or '\\') text.Append($"\\u{(int)letter:x4}");
                        else text.Append(letter);
                    }
                    return text.Append('"');
                case JsonObject fields:
                    text.Append('{');
                    foreach (var field in fields)
                    {
                        Write(Write(text.Append(comma), field.Key).Append(':'), field.Value);
                        comma = ",";
                    }
                    return text.Append('}');
                case IEnumerable items:
                    text.Append('[');
                    foreach (object item in items)
                    {
                        Write(text.Append(comma), item);
                        comma = ",";
                    }
                    return text.Append(']');
                case double number: return text.Append(number.ToString("R"));
                default: return text.Append(json);
            }
        }

        /// <summary>As the HTTP API writes it, which is how the conformance scenarios do.</summary>
        public static object From<T>(Codec<T> codec, T value) =>
            FromDynamic(DynamicCodecs.GetValue(codec.Type, Dynamic.CodecOf).Decode(codec.Encode(value)));

        public static T To<T>(Codec<T> codec, object json) =>
            codec.Decode(Dynamic.CodecOf(codec.Type).Encode(ToDynamic(codec.Type, json)));

        private static object FromDynamic(object value) => value switch
        {
            long number when number > ExactMax || number < -ExactMax => number.ToString(),
            ulong number when number > ExactMax => number.ToString(),
            float number => FromDynamic((double)number),
            double.NaN => "NaN",
            double.PositiveInfinity => "inf",
            double.NegativeInfinity => "-inf",
            Timestamp time => FromDynamic(time.Micros),
            Duration span => FromDynamic(span.Micros),
            byte[] bytes => Hex.Format(bytes),
            Option<object> { HasValue: false } => null,
            Option<object> { Value: Option<object> inner } => new[] { FromDynamic(inner) },
            Option<object> option => FromDynamic(option.Value),
            object[] items => items.Select(FromDynamic).ToArray(),
            DynamicRow row => row.Type.Fields.Aggregate(new JsonObject(), (all, field) =>
            {
                all.Add(field.Name, FromDynamic(row[field.Name]));
                return all;
            }),
            KeyValuePair<string, object> { Value: null } => "Unknown",
            KeyValuePair<string, object> { Value: DynamicRow { Type: { Fields: { Count: 0 } } } } variant => variant.Key,
            KeyValuePair<string, object> variant => new JsonObject { [variant.Key] = FromDynamic(variant.Value) },
            _ => value,
        };

        private static object ToDynamic(WireType type, object json) => type.Kind switch
        {
            TypeKind.Bool or TypeKind.String => json,
            TypeKind.U8 => Convert.ToByte(json),
            TypeKind.U16 => Convert.ToUInt16(json),
            TypeKind.U32 => Convert.ToUInt32(json),
            TypeKind.U64 => Convert.ToUInt64(json),
            TypeKind.I8 => Convert.ToSByte(json),
            TypeKind.I16 => Convert.ToInt16(json),
            TypeKind.I32 => Convert.ToInt32(json),
            TypeKind.I64 => Convert.ToInt64(json),
            TypeKind.F32 => (float)ToDouble(json),
            TypeKind.F64 => ToDouble(json),
            TypeKind.Bytes => Hex.Parse((string)json),
            TypeKind.Timestamp => new Timestamp(Convert.ToInt64(json)),
            TypeKind.Duration => new Duration(Convert.ToUInt64(json)),
            TypeKind.Identity => Identity.Parse((string)json),
            TypeKind.Option when json == null => default(Option<object>),
            TypeKind.Option =>
                new Option<object>(ToDynamic(type.Inner, type.Inner.Kind == TypeKind.Option ? ((object[])json)[0] : json)),
            TypeKind.List => ((object[])json).Select(item => ToDynamic(type.Inner, item)).ToArray(),
            TypeKind.Struct when type.IsArray => ((object[])json).Select(item => ToDynamic(type.Fields[0].Type, item)).ToArray(),
            TypeKind.Struct =>
                new DynamicRow(type, type.Fields.Select(field => ToDynamic(field.Type, ((JsonObject)json)[field.Name])).ToArray()),
            _ => ToVariant(type, json is string name ? new KeyValuePair<string, object>(name, null) : ((JsonObject)json).Single()),
        };

        private static object ToVariant(WireType type, KeyValuePair<string, object> json) =>
            new KeyValuePair<string, object>(json.Key, ToDynamic(type.Fields.Single(variant => variant.Name == json.Key).Type,
                json.Value));

        private static double ToDouble(object json) => json switch
        {
            "NaN" => double.NaN,
            "inf" => double.PositiveInfinity,
            "-inf" => double.NegativeInfinity,
            _ => double.Parse(json.ToString()),
        };
    }
}
