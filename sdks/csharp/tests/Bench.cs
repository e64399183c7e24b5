using System;
using System.Diagnostics;
using System.IO;
using System.Linq;
using System.Threading;

namespace Worldkeep.Tests
{
    /// <summary>
    /// From a frame's bytes on one thread to a handler that reads each change on another, in a table of 10,000 rows.
    /// </summary>
    internal static class Bench
    {
        private const int Rows = 10_000, ChangesPerTransaction = 4, TransactionsPerFrame = 25;
        private static readonly string Runtime = Type.GetType("Mono.Runtime") == null ? "dotnet" : "mono";
        /// <summary>Both runtimes have it, though .NET Standard 2.0 does not.</summary>
        private static readonly Func<long> Allocated =
            (Func<long>)typeof(GC).GetMethod("GetAllocatedBytesForCurrentThread").CreateDelegate(typeof(Func<long>));

        private struct Mover<TKey>
        {
            public TKey Id;
            public float X, Y;
            public uint Health;
            public string Name;
        }

        public static void Run()
        {
            Run("u32_key", Codec.U32, at => (uint)at);
            Run("identity_key", Codec.Identity, at => new Identity(new Reader(Guid.NewGuid().ToByteArray())));
            Run("string_key", Codec.String, at => $"player {at}");
            Run("other_bindings", Codec.U32, at => (uint)at, hasOtherTypes: true);
            MeasureSnapshots();
        }

        /// <summary>The longest poll with a budget of 2 ms, while 100,000 rows come and are then all replaced.</summary>
        private static void MeasureSnapshots()
        {
            var (node, row, longest) = (new FakeNode().Live(new Bindings.Account()), Bindings.Tables.Account.Row, 0.0);
            for (uint round = 2; round <= 3; round++)
            {
                var accounts = Enumerable.Range(0, 100_000).Select(at => new Bindings.Account { Id = (uint)at, Gold = round });
                var inserts = FakeNode.Inserts(row, accounts);
                GC.Collect();
                new Thread(() => node.Block(round, "account", row.Type, inserts)).Start();
                for (; node.Client.Cache.Offset < round; Thread.Sleep(1))
                {
                    double start = Clock.Now;
                    node.Client.Poll(TimeSpan.FromMilliseconds(2));
                    longest = Math.Max(longest, Clock.Now - start);
                }
            }
            Report("snapshot/longest_poll", longest, "ms");
        }

        private static void Run<TKey>(string name, Codec<TKey> keyCodec, Func<int, TKey> keyOf, bool hasOtherTypes = false)
        {
            TableDef<Mover<TKey>, TKey> Define(Codec<float> place) => new TableDef<Mover<TKey>, TKey>(
                "mover",
                keyCodec,
                new[] { "id" },
                keyCodec.Field("id", (ref Mover<TKey> it) => ref it.Id),
                place.Field("x", (ref Mover<TKey> it) => ref it.X),
                place.Field("y", (ref Mover<TKey> it) => ref it.Y),
                Codec.U32.Field("health", (ref Mover<TKey> it) => ref it.Health),
                Codec.String.Field("name", (ref Mover<TKey> it) => ref it.Name));
            var worlds = Define(Codec.F32);
            var def = hasOtherTypes ? Define(Codec.F64.Wrap(it => (float)it, it => it)) : worlds;
            var node = new FakeNode(new ClientOptions { Tables = new[] { def } });
            var rows = Enumerable.Range(0, Rows).Select(at => new Mover<TKey> { Id = keyOf(at), Health = 100,
                Name = "a mover" }).ToArray();
            node.Welcome();
            var script = new Writer();
            node.Rewrite = frame =>
            {
                script.Bytes(frame.ToArray());
                return frame;
            };
            node.Block(1, def.Name, worlds.Row.Type, FakeNode.Inserts(worlds.Row, rows));
            node.Poll();

            var random = new Random(1);
            int[] order = Enumerable.Range(0, Rows).OrderBy(_ => random.Next()).ToArray();
            var bodies = Enumerable.Range(0, Rows / ChangesPerTransaction / TransactionsPerFrame).Select(_ => new Writer())
                .ToArray();
            for (int at = 0; at < Rows; at++)
            {
                var body = bodies[at / ChangesPerTransaction / TransactionsPerFrame];
                if (at % ChangesPerTransaction == 0) body.Byte((int)ItemKind.Transaction).Varint(1).Varint(16);
                const int xAndY = 0b110;
                body.Byte((int)ItemKind.Update).Raw(keyCodec.Encode(rows[order[at]].Id)).Byte(xAndY).Raw(Codec.F32.Encode(1))
                    .Raw(Codec.F32.Encode(at));
            }
            for (int at = 0; at < 400 * bodies.Length; at++, node.Offset += TransactionsPerFrame)
                script.StartSized().Varint(node.Offset).Raw(bodies[at % bodies.Length]).End();
            var frames = new Reader(Packed(script.ToArray()));
            // The client has had the snapshot.
            frames.Bytes();
            Measure(node, def, frames, rounds: 100);
            var (rate, garbage) = Measure(node, def, frames, rounds: 300);
            Report(name, rate, "changes/s");
            Report($"{name}/garbage", garbage, "bytes/change");
        }

        /// <summary>As a node sends them, if `PACK` names the protocol's example program, as it does under `./bench`.</summary>
        private static byte[] Packed(byte[] frames)
        {
            if (!(Environment.GetEnvironmentVariable("PACK") is string program)) return frames;
            using var packer = Process.Start(new ProcessStartInfo(program)
                { UseShellExecute = false, RedirectStandardInput = true, RedirectStandardOutput = true });
            using (var input = packer.StandardInput.BaseStream) input.Write(frames, 0, frames.Length);
            var packed = new MemoryStream();
            packer.StandardOutput.BaseStream.CopyTo(packed);
            return packed.ToArray();
        }

        private static (double Rate, double Garbage) Measure<TKey>(FakeNode node, TableDef<Mover<TKey>, TKey> def,
            Reader frames, int rounds)
        {
            var (table, total) = (node.Client.Cache.Table(def), (long)rounds * Rows);
            long seen = 0, decoderBytes = 0;
            void Count(Update update)
            {
                foreach (ref readonly var change in table.Changes) seen += (long)change.New.X;
            }
            node.Client.Updated += Count;
            var decoder = new Thread(() =>
            {
                var (frame, before) = (new Writer(), Allocated());
                for (int at = 0; at < total / ChangesPerTransaction / TransactionsPerFrame; at++)
                    node.Link.Give(frame.Clear().Raw(frames, frames.Length()));
                decoderBytes = Allocated() - before;
            });
            var (watch, gameBefore) = (Stopwatch.StartNew(), Allocated());
            decoder.Start();
            node.Client.PollUntil(() => seen >= total, TimeSpan.FromMinutes(5));
            var (seconds, gameBytes) = (watch.Elapsed.TotalSeconds, Allocated() - gameBefore);
            decoder.Join();
            node.Client.Updated -= Count;
            Check.Equal(total, seen);
            return (total / seconds, (double)(gameBytes + decoderBytes) / total);
        }

        private static void Report(string name, double value, string unit) =>
            Console.WriteLine($"{{\"name\": \"caches/csharp/{Runtime}/{name}\", \"value\": {value:0.##}, \"unit\": \"{unit}\"}}");
    }
}
