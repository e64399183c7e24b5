using System;
using System.Linq;

namespace Worldkeep.Tests
{
    /// <summary>Holds the SDK to Rust's conversions, from standard input. The runner's `recodes.rs` has the format.</summary>
    internal static class Recodes
    {
        public static void Run()
        {
            int pairs = 0;
            for (; Console.ReadLine() is string line; pairs++)
            {
                string[] words = line.Split(' ');
                var crossing = words[0] == "reading" ? Crossing.Reading(words[1].Split(',')) : Crossing.Sending(words[1].Split(','));
                var recode = crossing.TryRecode(TypeOf(words[2]), TypeOf(words[3]));
                Check.Equal((line, words[4]), (line, recode == null ? "mismatch" : recode.IsCopy ? "copy" : recode.IsLossy ? "lossy" : "exact"));
                foreach (string[] value in words.Skip(5).Select(word => word.Split('>')))
                    Check.Equal((line, value[1]), (line, Converted(recode, value[0])));
            }
            Check.Equal(true, pairs > 0);
            Console.WriteLine($"ok: {pairs} pairs of types");
        }

        private static WireType TypeOf(string hex) => WireType.Read(new Reader(Hex.Parse(hex)));

        private static string Converted(Recode recode, string value)
        {
            try
            {
                return Hex.Format(recode.Convert(Hex.Parse(value)));
            }
            catch (DecodeException)
            {
                return "!";
            }
        }
    }
}
