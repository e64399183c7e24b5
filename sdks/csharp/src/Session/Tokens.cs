using System;
using System.Collections.Generic;
using System.Text;
using System.Text.RegularExpressions;

namespace Worldkeep
{
    /// <summary>Whose a token is.</summary>
    internal static class Tokens
    {
        /// <summary>A JSON string, perhaps with the string that is its value, or a brace. .NET Standard has no JSON reader.</summary>
        private const string Part = @"(""(?:[^""\\]|\\.)*"")(?:\s*:\s*(""(?:[^""\\]|\\.)*""))?|[{}]";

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
            if (!Regex.IsMatch(base64, @"^[A-Za-z0-9+/]+={0,2}\z")) return null;
            var (claims, depth) = (new Dictionary<string, string>(), 0);
            foreach (Match part in Regex.Matches(Encoding.UTF8.GetString(Convert.FromBase64String(base64)), Part))
            {
                if (part.Length == 1) depth += part.Value == "{" ? 1 : -1;
                else if (depth == 1 && part.Groups[2].Success) claims[part.Groups[1].Value] = part.Groups[2].Value;
            }
            return claims.TryGetValue("\"iss\"", out string issuer) && claims.TryGetValue("\"sub\"", out string subject)
                ? issuer + subject
                : null;
        }
    }
}
