using System;
using System.Collections.Generic;
using System.Linq;
using System.Net;

namespace Worldkeep
{
    /// <summary>One attempt at a node.</summary>
    internal sealed class Dial
    {
        public Uri Address;
        /// <summary>How many earlier attempts the node did not serve. Each moves the start to the host's next address.</summary>
        public int Unserved;
        /// <summary>The host's addresses in the order in which they were first listed. All attempts at the node share it.</summary>
        private readonly List<IPAddress> known = new List<IPAddress>();

        public Dial Copy() => (Dial)MemberwiseClone();

        /// <summary>In the order to try. A name server may turn its list at each look-up, which would undo the turns here.</summary>
        public IPAddress[] InTurn(IPAddress[] listed)
        {
            lock (known)
            {
                known.RemoveAll(host => !Array.Exists(listed, host.Equals));
                foreach (var host in listed)
                {
                    if (!known.Exists(host.Equals)) known.Add(host);
                }
                var turned = new IPAddress[known.Count];
                for (int at = 0; at < turned.Length; at++) turned[at] = known[(Unserved + at) % turned.Length];
                return turned;
            }
        }
    }

    /// <summary>Which node to try next, and when. Times are in milliseconds.</summary>
    /// <remarks>
    /// The first retry is at once. It goes where the lost node had said, or to a random other node, so that its clients spread out.
    /// Later ones go round the list, with a growing, jittered delay. That spares nodes which answer, so those that cannot be reached are
    /// passed over, and cost one delay a round. A long delay is spent at the node, which holds the Hello in case it starts to serve.
    /// </remarks>
    internal sealed class Dialer
    {
        private const double FirstDelay = 40, AcceptPatienceMin = 100;
        /// <summary>A shorter session counts as a failure, or a node that only drops clients would be hammered.</summary>
        private const double StableAfter = 1000;
        private const int PatienceMax = 4;

        private readonly Dial[] dials;
        private readonly int? preferred;
        private readonly double delayMax;
        // Mono seeds from the clock, which would send clients that start together the same way.
        private readonly Random random = new Random(Guid.NewGuid().GetHashCode());
        private int failures, timeouts, delays;
        /// <summary>Attempts in a row that reached no node, counting the one under way until it does.</summary>
        private int unreached = 1;
        /// <summary>For a move. Unless the client is there now, that failed.</summary>
        private int lastChosen = -1;
        /// <summary>Where the last live node has said to go if it is lost, best first. Each is tried once.</summary>
        private List<int> fallbacks = new List<int>();
        private double? liveSince;
        /// <summary>When the latest Hello was sent, if its node may hold it.</summary>
        private double? heldSince;
        /// <summary>Set from when a live node falls silent until another is live.</summary>
        private double? acceptPatience;

        public Dialer(IEnumerable<string> nodes, int? preferred, double delayMax)
        {
            (dials, this.preferred, this.delayMax) = (nodes.Select(DialOf).ToArray(), preferred, delayMax);
            if (dials.Length == 0) throw new ArgumentException("the list of nodes is empty");
            if (preferred < 0) throw new ArgumentException("the preferred node is a position in the list of nodes");
            Node = (preferred ?? random.Next()) % dials.Length;
        }

        public int Node { get; set; }

        public Dial Next => dials[Node].Copy();

        /// <summary>How long TCP's own handshake may take, if the attempt should be given up sooner than usual.</summary>
        public double? AcceptPatience => failures < dials.Length ? acceptPatience : null;

        /// <summary>
        /// Timeouts grow by this factor, so that a slow link gets through in the end. They grow only once as many attempts have
        /// timed out as there are nodes: one dead node must stay cheap.
        /// </summary>
        public int Patience => Math.Min(1 + timeouts / dials.Length, PatienceMax);

        public bool MayHoldHello => heldSince != null;

        public void Opened(double now)
        {
            unreached = 0;
            heldSince = liveSince == null && Delay(delays) > Wire.HelloHold * 2 / 3 ? now : null;
        }

        private double Delay(int doublings) => Math.Min(FirstDelay * Math.Pow(2, doublings), delayMax);

        public void Live(double now)
        {
            (liveSince, acceptPatience) = (liveSince ?? now, null);
            fallbacks.Remove(Node);
        }

        /// <summary>
        /// Other nodes may have gone with it, as when a zone is lost. A machine accepts a connection within a round trip however
        /// busy its node is, so each can be passed over quickly, once.
        /// </summary>
        public void FellSilent(double roundTrip) => acceptPatience = AcceptPatienceMin + 3 * roundTrip;

        /// <summary>
        /// The first of the `named` nodes that the game has listed, or else any other. The present one may be a balancer, or a name
        /// with several addresses, so it is tried if there is no other.
        /// </summary>
        public (int Node, Dial Dial) ChooseForMove(string[] named)
        {
            var others = Others.OrderBy(_ => random.Next()).ToList();
            if (others.Count > 1) others.Remove(lastChosen);
            return AtAnyAddress(lastChosen = Named(named, others).Concat(others).Append(Node).First());
        }

        private IEnumerable<int> Others => Enumerable.Range(0, dials.Length).Where(node => node != Node);

        private IEnumerable<int> Named(string[] names, IEnumerable<int> nodes) =>
            names.SelectMany(name => nodes.Where(node => dials[node].Address.Authority == name));

        private (int Node, Dial Dial) AtAnyAddress(int node)
        {
            var dial = dials[node].Copy();
            dial.Unserved = random.Next(1 << 16);
            return (node, dial);
        }

        public void NoteFallbacks(string[] names) => fallbacks = Named(names, Others).Distinct().ToList();

        /// <summary>The node to ask about the present one, which may be a balancer.</summary>
        public (int Node, Dial Dial) ChooseFallback() => AtAnyAddress(fallbacks.Count > 0 ? fallbacks[0] : RandomOther());

        private int RandomOther() => (Node + 1 + random.Next(dials.Length - 1)) % dials.Length;

        /// <summary>For a node that has accepted the client in place of its lost one.</summary>
        public void LeftLostNode(double now, int next)
        {
            var others = fallbacks.FindAll(node => node != next);
            Lost(now, true);
            (fallbacks, Node) = (others, next);
        }

        private int NextElsewhere()
        {
            if (fallbacks.Count == 0) return failures == 0 ? RandomOther() : Node + 1;
            int named = fallbacks[0];
            fallbacks.RemoveAt(0);
            return named;
        }

        public void TimedOut() => timeouts++;

        public void ForgetFailures() => failures = timeouts = delays = 0;

        /// <summary>Picks the next node, and returns when to try it.</summary>
        public double Lost(double now, bool isNodeAtFault)
        {
            if (isNodeAtFault && liveSince == null) dials[Node].Unserved++;
            if (now - liveSince >= StableAfter) ForgetFailures();
            liveSince = null;
            Node = (isNodeAtFault ? NextElsewhere() : preferred ?? Node) % dials.Length;
            bool isPassedOver = unreached++ % dials.Length != 0;
            double since = heldSince ?? now;
            heldSince = null;
            if (++failures == 1) return now;
            return Math.Max(now, since + Delay(isPassedOver ? 0 : delays++) * (0.5 + random.NextDouble() / 2));
        }

        private static Dial DialOf(string node)
        {
            bool isUrl = Uri.TryCreate(node.Contains("://") ? node : $"ws://{node}", UriKind.Absolute, out var url);
            if (!isUrl || url.Scheme is not ("ws" or "wss" or "http" or "https"))
                throw new ArgumentException($"bad node address `{node}`; write it like ws://HOST:PORT");
            string path = url.AbsolutePath.TrimEnd('/');
            if (!path.EndsWith(Wire.Path, StringComparison.Ordinal)) path += Wire.Path;
            return new Dial { Address = new Uri(url.GetLeftPart(UriPartial.Authority) + path + url.Query) };
        }
    }
}
