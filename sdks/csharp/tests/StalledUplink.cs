using System;
using System.Threading;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>
    /// A game that makes a call in each of about 150 frames a second. It writes a line when its uplink may stall, and at the
    /// input's end checks that no `Poll` has waited since.
    /// </summary>
    internal static class StalledUplink
    {
        private const int NapsMax = 30;
        /// <summary>For what the witness does not count, such as a collection or a wait for a disk. Load comes nowhere near it.</summary>
        private const double PollMsMax = 20_000;
        private static readonly TimeSpan Patience = TimeSpan.FromMinutes(2), Budget = TimeSpan.FromMilliseconds(2);

        public static void Run(string[] nodes, string token)
        {
            using var client = new Client(new ClientOptions { Nodes = nodes, Token = token, Tables = Tables.All });
            client.Wait(client.Subscribe("SELECT * FROM note"), Patience);
            var witness = new WaitWitness();
            void Frame()
            {
                string text = Clock.Now.ToString().PadRight(180);
                client.Call(Calls.WriteNote, new WriteNote { Owner = client.Identity.Value, Text = text });
                double start = Clock.Now;
                witness.Watch(() => client.Poll(Budget));
                Check.Equal(true, Clock.Now - start < PollMsMax);
                Thread.Sleep(6);
            }
            for (int frame = 0; frame < 300; frame++) Frame();
            Check.Equal(true, client.PollUntil(() => client.UsesDatagrams, Patience));
            var input = new Thread(() => Console.In.ReadToEnd());
            input.Start();
            witness.Start();
            Console.WriteLine("playing");
            while (input.IsAlive) Frame();
            int longest = witness.Stop();
            Console.Error.WriteLine($"the longest Poll outlasted {longest} naps");
            Check.Equal(true, longest < NapsMax);
        }
    }
}
