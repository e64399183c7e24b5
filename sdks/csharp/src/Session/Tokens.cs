using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Text;

namespace Worldkeep
{
    /// <summary>Whose a token is.</summary>
    internal static class Tokens
    {
        /// <summary>
        /// A node makes an identity of a token's issuer and subject alone, but says nothing of a token that it refuses or has
        /// yet to see. So the client reads the two claims itself.
        /// </summary>
        public static bool IsSamePlayer(string left, string right) =>
            left == right || PlayerOf(left) is string player && player == PlayerOf(right);

        /// <summary>Stands for a token's player in a save, which must not hold the token. It is FNV-1a, over UTF-16.</summary>
        public static uint PlayerHash(string token) =>
            (PlayerOf(token) ?? token).Aggregate(0x811c_9dc5u, (hash, unit) => unchecked((hash ^ unit) * 0x0100_0193));

        private static string PlayerOf(string token)
        {
            string[] parts = token.Split('.');
            if (parts.Length < 2) return null;
            string base64 = parts[1].Replace('-', '+').Replace('_', '/').PadRight((parts[1].Length + 3) / 4 * 4, '=');
            Dictionary<string, string> claims;
            try { claims = OutermostStrings(Encoding.UTF8.GetString(Convert.FromBase64String(base64))); }
            catch (FormatException) { return null; }
            if (!claims.TryGetValue("iss", out string issuer) || !claims.TryGetValue("sub", out string subject)) return null;
            // Google names itself in two ways, and a node takes them for one.
            return (issuer == "accounts.google.com" ? "https://" : "") + issuer + "\0" + subject;
        }

        /// <summary>The members of a JSON object whose values are strings. .NET Standard has no JSON reader.</summary>
        private static Dictionary<string, string> OutermostStrings(string json)
        {
            var members = new Dictionary<string, string>();
            (int depth, string name, char previous) = (0, "", ' ');
            for (int at = 0; at < json.Length; at++)
            {
                char first = json[at];
                if (first == '"')
                {
                    string text = ReadString(json, ref at);
                    if (depth == 1 && previous == ':') members[name] = text;
                    else name = text;
                }
                else if (first == '{') depth++;
                else if (first == '}') depth--;
                if (!char.IsWhiteSpace(first)) previous = first;
            }
            return members;
        }

        /// <summary>From the opening quote, and leaves `at` on the closing one.</summary>
        private static string ReadString(string json, ref int at)
        {
            var text = new StringBuilder();
            while (++at < json.Length - 1 && json[at] != '"')
            {
                if (json[at] != '\\') text.Append(json[at]);
                else if (json[++at] == 'u' && at + 4 < json.Length)
                {
                    text.Append((char)ushort.Parse(json.Substring(at + 1, 4), NumberStyles.AllowHexSpecifier));
                    at += 4;
                }
                else text.Append("bfnrt".IndexOf(json[at]) is int known and >= 0 ? "\b\f\n\r\t"[known] : json[at]);
            }
            return text.ToString();
        }
    }
}
