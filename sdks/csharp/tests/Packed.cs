using System;
using System.Linq;

namespace Worldkeep.Tests
{
    /// <summary>Holds the SDK to Rust's unpacking, from standard input. The runner's `packed.rs` has the format.</summary>
    internal static class Packed
    {
        public static void Run()
        {
            int connections = 0;
            for (; Console.ReadLine() is string line; connections++)
            {
                var unpacker = new Unpacker();
                foreach (string[] frame in line.Split(' ').Select(word => word.Split('>')))
                    Check.Equal((connections, frame[1]), (connections, Unpacked(unpacker, frame[0])));
            }
            Check.Equal(true, connections > 0);
            Console.WriteLine($"ok: {connections} connections' packed frames");
        }

        private static string Unpacked(Unpacker unpacker, string message)
        {
            try
            {
                var plain = unpacker.Unpack(new Reader(Hex.Parse(message)));
                return Hex.Format(plain.Raw(plain.Left));
            }
            catch (DecodeException)
            {
                return "!";
            }
        }
    }
}
