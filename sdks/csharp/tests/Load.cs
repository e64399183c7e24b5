using System;
using System.Linq;
using System.Threading;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>
    /// Players who pay as fast as they can over TLS, while a test harms the nodes. Each line of input is answered once all have
    /// had more calls committed, and the last check follows the input's end.
    /// </summary>
    internal sealed class Load
    {
        private const int Accounts = 2000, Notes = 60, InFlight = 40, CommitsPerLine = 300;
        private const long Gold = 1_000_000_000;
        private static readonly TimeSpan Patience = TimeSpan.FromMinutes(2);

        private readonly Client client;
        private readonly uint own;
        private volatile int commits;
        private volatile bool mustEnd;

        public static void Run(string[] nodes, string[] tokens)
        {
            CheckThatAStrangeCertificateIsRefused(nodes, tokens[0]);
            CheckThatABusyPoolHoldsNothingUp(nodes, tokens[0]);
            SocketTests.CheckThatPartOfATlsRecordIsASignOfLife();
            var players = tokens.Select((token, at) => new Load(nodes, token, at)).ToArray();
            players[0].Fill();
            var threads = players.Select(player => new Thread(() => player.Play(players.Length))).ToList();
            threads.ForEach(thread => thread.Start());
            while (Console.ReadLine() != null)
            {
                foreach (var (player, goal) in players.Select(player => (player, player.commits + CommitsPerLine)).ToArray())
                {
                    for (double end = Clock.Now + Patience.TotalMilliseconds; player.commits < goal; Thread.Sleep(10))
                        Check.Equal(true, Clock.Now < end);
                }
                Console.WriteLine(players.Sum(player => player.commits));
            }
            foreach (var player in players) player.mustEnd = true;
            threads.ForEach(thread => thread.Join());
            foreach (var player in players) player.CheckAgainstWorld();
        }

        private static void CheckThatAStrangeCertificateIsRefused(string[] nodes, string token)
        {
            using var client = new Client(new ClientOptions { Nodes = nodes, Token = token });
            bool isRefused = false;
            client.Disconnected += error =>
                isRefused |= error.InnerException is System.Security.Authentication.AuthenticationException;
            Check.Equal(true, client.PollUntil(() => isRefused || client.Identity != null, Patience));
            Check.Equal(null, client.Identity);
        }

        private static void CheckThatABusyPoolHoldsNothingUp(string[] nodes, string token) => SocketTests.WithPoolFull(() =>
        {
            var options = new ClientOptions { Nodes = nodes, Token = token, ValidateCertificate = (_, _, _, _) => true };
            using var client = new Client(options);
            client.Wait(client.Query("SELECT * FROM account"), Patience);
        });

        private Load(string[] nodes, string token, int at)
        {
            own = (uint)at;
            client = new Client(new ClientOptions
            {
                Nodes = nodes,
                Token = token,
                Tables = Tables.All,
                PreferredNode = at,
                WebSocketOnly = at % 2 == 1,
                ValidateCertificate = (_, certificate, _, _) => certificate != null,
            });
        }

        /// <summary>The notes make a snapshot that is larger than a link's backlog.</summary>
        private void Fill()
        {
            Check.Equal(true, client.PollUntil(() => client.Status == Status.Live, Patience));
            for (uint id = 0; id < Accounts; id++) Commit(Calls.Open, new Open { Id = id, Gold = Gold });
            for (uint id = 0; id < Notes; id++)
                Commit(Calls.WriteNote, new WriteNote { Id = id, Owner = client.Identity.Value, Text = new string('x', 50_000) });
        }

        private void Commit<TArguments, TValue, TError>(CallDef<TArguments, TValue, TError> call, TArguments arguments)
        {
            Outcome outcome;
            do outcome = client.Wait(client.Call(call, arguments), Patience);
            while (outcome.IsTemporary);
            Check.Equal(OutcomeKind.Committed, outcome.Kind);
        }

        private void Play(int playerCount)
        {
            var (accounts, random, total) = (client.Cache.Table(Tables.Account), new Random((int)own), 0L);
            ulong made = 0, finished = 0, offset = 0;
            client.Disconnected += error => Check.Equal(false, error.Reason == EndReason.Protocol);
            client.Updated += update =>
            {
                foreach (var change in accounts.Changes) total += change.New.Gold - change.Old.Gold;
                Check.Equal((accounts.Rows.Count * Gold, true), (total, update.Offset >= offset));
                offset = update.Offset;
            };
            client.Finished += outcome =>
            {
                Check.Equal(++finished, outcome.Label);
                if (outcome.IsTemporary) return;
                // Nobody pays into a player's own account, so this shows a call that ran twice, or ran and was refused.
                Check.Equal(Gold - ++commits, outcome.As(Calls.Transfer).Value);
                Check.Equal(true, accounts.TryGet(own, out var account) && account.Gold <= Gold - commits);
            };
            client.Wait(client.Subscribe("SELECT * FROM account"), Patience);
            client.Wait(client.Subscribe("SELECT * FROM note"), Patience);
            while (!mustEnd)
            {
                while (client.PendingCalls < InFlight)
                    client.Call(Calls.Transfer, new Transfer { From = own, To = (uint)random.Next(playerCount, Accounts),
                        Amount = 1 }, ++made);
                client.PollUntil(() => client.PendingCalls < InFlight, TimeSpan.FromMilliseconds(100));
            }
            Check.Equal(true, client.PollUntil(() => client.PendingCalls == 0, Patience));
        }

        private void CheckAgainstWorld()
        {
            var accounts = client.Cache.Table(Tables.Account);
            var world = client.Wait(client.Query(Tables.Account, "SELECT * FROM account"), Patience);
            Check.Equal((Accounts, Gold - commits), (world.Rows.Count, world.Rows.Single(account => account.Id == own).Gold));
            Check.Equal(true, client.PollUntil(() => client.Cache.Offset >= world.Offset, Patience));
            Check.Equal((Accounts * Gold, own == 0 ? Notes : 0), (accounts.Rows.Sum(account => account.Gold),
                client.Cache.Table(Tables.Note).Rows.Count));
            client.Dispose();
        }
    }
}
