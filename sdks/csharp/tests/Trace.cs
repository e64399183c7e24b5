using System;
using System.Collections.Generic;
using System.IO;

namespace Worldkeep.Tests
{
    /// <summary>
    /// Replays the Rust client's trace from standard input. `crates/transport/examples/trace.rs` has the format. Every datagram
    /// in it was sealed by ring, so this checks the cipher in both directions too.
    /// </summary>
    internal sealed class Trace : ICarriers
    {
        /// <summary>What this end has put out, and the trace has not shown yet.</summary>
        private readonly Queue<string> output = new Queue<string>();
        private DatagramPath path;
        private long now;

        public static void Run()
        {
            var (trace, counts, input) =
                (new Trace(), new Dictionary<string, int>(), new StreamReader(Console.OpenStandardInput()));
            while (input.ReadLine() is string line)
            {
                string[] parts = line.Split(' ');
                counts[parts[1]] = counts.TryGetValue(parts[1], out int count) ? count + 1 : 1;
                if (parts[1] is "delivered" or "sent" or "sent-reliably" or "died")
                    Check.Equal(line, trace.output.Count > 0 ? trace.output.Dequeue() : "nothing");
                else trace.Take(long.Parse(parts[0]), parts[1], Hex.Parse(parts[2]));
            }
            // The six inputs and the four outputs.
            Check.Equal(10, counts.Count);
            Console.WriteLine($"The datagram path did as the Rust client's in {counts["sent"]} datagrams.");
        }

        private void Take(long time, string word, byte[] bytes)
        {
            Check.Equal("", string.Join("\n", output));
            now = time;
            if (word == "keys")
            {
                path = new DatagramPath(now, new Reader(bytes), this);
                return;
            }
            bool hadDied = path.HasWebSocketDied;
            switch (word)
            {
                case "send": path.Send(now, bytes, bytes.Length); break;
                case "reliable": path.ReceiveReliable(now, new Reader(bytes)); break;
                case "datagram": path.ReceiveDatagram(now, new Reader(bytes)); break;
                case "finish": path.Finish(now); break;
            }
            if (path.NextWake <= now) path.Poll(now);
            if (path.HasWebSocketDied && !hadDied) Show("died", bytes, 0, 0);
        }

        private void Show(string word, byte[] bytes, int start, int count) =>
            output.Enqueue($"{now} {word} {Hex.Format(new Reader().Over(bytes, start, count).Raw(count))}");

        public void SendDatagram(byte[] bytes, int count) => Show("sent", bytes, 0, count);

        public void SendReliably(byte[] bytes, int count) => Show("sent-reliably", bytes, 0, count);

        public void Deliver(byte[] bytes, int start, int count) => Show("delivered", bytes, start, count);
    }
}
