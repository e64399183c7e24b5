using System;
using System.Collections.Generic;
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

        /// <summary>The two claims as they are spelled, with their quotes.</summary>
        private static string PlayerOf(string token)
        {
            string[] parts = token.Split('.');
            if (parts.Length < 2) return null;
            string base64 = parts[1].Replace('-', '+').Replace('_', '/').PadRight((parts[1].Length + 3) / 4 * 4, '=');
            Dictionary<string, string> claims;
            try { claims = OutermostStrings(Encoding.UTF8.GetString(Convert.FromBase64String(base64))); }
            catch (FormatException) { return null; }
            return claims.TryGetValue("\"iss\"", out string issuer) && claims.TryGetValue("\"sub\"", out string subject)
                ? issuer + subject
                : null;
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
                    int start = at++;
                    while (at < json.Length && json[at] != '"') at += json[at] == '\\' ? 2 : 1;
                    if (at >= json.Length) break;
                    string text = json.Substring(start, at + 1 - start);
                    if (depth == 1 && previous == ':') members[name] = text;
                    else name = text;
                }
                else if (first == '{') depth++;
                else if (first == '}') depth--;
                if (!char.IsWhiteSpace(first)) previous = first;
            }
            return members;
        }
    }
}
