using System;
using System.IO;
using System.Linq;
using System.Net.Sockets;
using System.Threading;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>
    /// A game that makes a call in each of about 150 frames a second. It has its uplink stalled, and has it freed only after
    /// many more frames. So a `Poll` that waits for the uplink never returns.
    /// </summary>
    internal static class StalledUplink
    {
        private static readonly TimeSpan Patience = TimeSpan.FromMinutes(2), Budget = TimeSpan.FromMilliseconds(2);
        private static int frames;

        public static void Run(string[] nodes, string token)
        {
            new Thread(EndIfStuck) { IsBackground = true }.Start();
            // After a pause the client may send by its WebSocket for a while, and then a stall shows nothing.
            for (int stalls = 1; !PlayThroughAStall(nodes, token); stalls++) Check.Equal(true, stalls < 10);
            Console.WriteLine("done");
        }

        /// <summary>Returns whether the UDP socket became full.</summary>
        private static bool PlayThroughAStall(string[] nodes, string token)
        {
            using var client = new Client(new ClientOptions { Nodes = nodes, Token = token, Tables = Tables.All });
            client.Wait(client.Subscribe("SELECT * FROM note"), Patience);
            // Returns how many of its polls slept.
            int Play(int count) => Enumerable.Range(0, count).Count(_ =>
            {
                // Longer calls would fill the window of datagrams before they filled the socket.
                string text = Interlocked.Increment(ref frames).ToString();
                client.Call(Calls.WriteNote, new WriteNote { Owner = client.Identity.Value, Text = text });
                string before = Sleeps();
                client.Poll(Budget);
                bool hasSlept = Sleeps() != before;
                Thread.Sleep(6);
                return hasSlept;
            });
            Play(300);
            Check.Equal(true, client.PollUntil(() => client.UsesDatagrams, Patience));

            // The client would otherwise give its datagrams up, perhaps before the socket is full.
            Clock.Watch.Stop();
            Ask("stall");
            for (int frame = 0; frame < 300 && !IsSocketFull(); frame++) Play(1);
            bool wasFull = IsSocketFull();
            // A wait with a timeout does return. But it sleeps in every poll, which a lock or a pause does not.
            int slept = Play(20);
            Console.Error.WriteLine($"the socket was full: {wasFull}, and {slept} of 20 polls slept");
            Check.Equal(true, slept < 20);
            Play(300);
            Clock.Watch.Start();
            Play(600);
            Ask("free");
            Play(150);
            return wasFull;
        }

        private static void Ask(string change)
        {
            Console.WriteLine(change);
            Console.ReadLine();
        }

        private static string Sleeps() =>
            File.ReadLines("/proc/thread-self/status").First(line => line.StartsWith("voluntary_ctxt_switches"));

        /// <summary>Linux says that a socket has no room once half of its buffer is taken.</summary>
        private static bool IsSocketFull()
        {
            using var socket = new Socket(AddressFamily.InterNetwork, SocketType.Dgram, ProtocolType.Udp);
            static int Queued(string line) =>
                Convert.ToInt32(line.Split(new[] { ' ' }, StringSplitOptions.RemoveEmptyEntries)[4].Split(':')[0], 16);
            return File.ReadLines("/proc/net/udp").Skip(1).Any(line => 2 * Queued(line) >= socket.SendBufferSize);
        }

        private static void EndIfStuck()
        {
            // The stalled link still passes a packet now and then.
            for (int before = 0, naps = 0; naps < 120; naps++)
            {
                Thread.Sleep(1000);
                if (Volatile.Read(ref frames) >= before + 20) (before, naps) = (frames, 0);
            }
            Console.Error.WriteLine("Poll waits for the stalled uplink");
            // An orderly exit could wait for the stuck thread.
            System.Diagnostics.Process.GetCurrentProcess().Kill();
        }
    }
}
