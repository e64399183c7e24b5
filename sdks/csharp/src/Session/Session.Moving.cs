using System;
using System.Threading.Tasks;

namespace Worldkeep
{
    // Moves to another node when the present one asks for that, with no sign to the game. The client plays on while it asks
    // whether that node will take it, and any failure up to there only ends the attempt. It never reads from both nodes.
    // A client whose node falls silent makes the same attempt, and is accepted if the cluster has lost that node.
    internal sealed partial class Session
    {
        /// <summary>
        /// TCP, TLS and the WebSocket take three round trips. A node that needs more than so many of the present node's, and so many
        /// more milliseconds, is too far away. It has as long again to answer.
        /// </summary>
        private const double OpeningRoundTrips = 4, OpeningSlack = 100;

        private sealed class MoveAttempt
        {
            public Link Link;
            public int Node;
            public bool IsUrgent;
            public double Patience, GiveUpAt, Handshake;
            /// <summary>For an attempt that asks about a silent node. It ends as soon as that is heard again.</summary>
            public (ulong Node, double HeardAt)? Suspect;
        }

        private readonly Suspicion suspicion = new Suspicion();
        private MoveAttempt attempt;
        /// <summary>From leaving a node that asked for it until the next one is live.</summary>
        private bool isArriving;
        /// <summary>A token that the next node refused, and the game's answer. It is asked once for each connection.</summary>
        private (string Refused, Task<string> Fresh) renewal;

        private double RoundTrip =>
            Math.Min(ServerClock.RoundTrip?.TotalMilliseconds ?? double.PositiveInfinity, linkPatience / RoundTripsOfPatience);

        public void NoteFallback(ulong own, double silence, string[] nodes)
        {
            suspicion.Node = (own, silence);
            Dialer.NoteFallbacks(nodes);
        }

        private void SuspectNode(double now)
        {
            if (attempt != null || !suspicion.Rings(now, heardAt, RoundTrip)) return;
            var (node, dial) = Dialer.ChooseFallback();
            attempt = new MoveAttempt
            {
                Link = options.OpenLink(dial, options, new FrameDecoder(Cache), Arrival),
                Node = node,
                Suspect = (suspicion.Node.Value.Id, heardAt),
                // The present node is given up first, which ends the attempt.
                Patience = double.PositiveInfinity,
                GiveUpAt = double.PositiveInfinity,
            };
        }

        public void TryToMove(string[] nodes, bool isUrgent)
        {
            if (attempt != null || phase != Phase.Live) return;
            if (token == renewal.Refused && renewal.Fresh.Status == TaskStatus.RanToCompletion && renewal.Fresh.Result?.Length > 0)
                Token = renewal.Fresh.Result;
            double patience = isUrgent
                ? options.SilenceMax.TotalMilliseconds / 2 + linkPatience
                : OpeningRoundTrips * RoundTrip + OpeningSlack;
            var (node, dial) = Dialer.ChooseForMove(nodes);
            attempt = new MoveAttempt
            {
                Link = options.OpenLink(dial, options, new FrameDecoder(Cache), Arrival),
                Node = node,
                IsUrgent = isUrgent,
                Patience = patience,
                GiveUpAt = Clock.Now + patience,
            };
        }

        private void TendMove(double now)
        {
            if (attempt.Suspect?.HeardAt is double since && (heardAt > since || link.HeardAt > since)) GiveUpMove();
            try
            {
                // A Welcome would answer no Hello, and its steps would spoil the present connection's state.
                while (attempt != null && attempt.Link.Decoder.Steps.TryDequeue(out var step))
                {
                    if (step.Subject is Action<Session> action && !attempt.Link.Decoder.IsWelcomed) action(this);
                }
                if (now >= attempt?.GiveUpAt) GiveUpMove();
            }
            catch (ConnectionException ending)
            {
                GiveUpMove();
                if (ending.Reason == EndReason.Unauthenticated && options.FreshToken != null && renewal.Fresh == null)
                    renewal = (token, AskForToken());
            }
        }

        private void AskNextNode(double handshake)
        {
            if (handshake > attempt.Patience)
            {
                GiveUpMove();
                return;
            }
            (attempt.Handshake, attempt.GiveUpAt) = (handshake, Clock.Now + attempt.Patience);
            var request = new Writer();
            if (attempt.Suspect?.Node is ulong suspect) request.Start(ClientMessage.FallbackRequest).Varint(suspect).End();
            else Requests.Stream.World.Write(request.Start(ClientMessage.MoveRequest).String(token)).Varint(Cache.Offset).Bool(attempt.IsUrgent).End();
            attempt.Link.Send(request.Buffer, request.Length);
        }

        public void MoveAccepted(FrameDecoder from)
        {
            if (attempt?.Link.Decoder != from) throw Ending.Broken("an answer to no question");
            if (attempt.Suspect != null && phase == Phase.Live)
            {
                LeaveLostNode();
                return;
            }
            // A query on events that has no answer yet would miss those of the calls that follow it.
            if (phase != Phase.Live || !Requests.Stream.MayNumber || Subscriptions.AwaitsEvents(Requests.Catalog))
            {
                GiveUpMove();
                return;
            }
            var accepted = attempt;
            ForgetConnection();
            (link, Dialer.Node, uploads, attempt, isArriving) = (accepted.Link, accepted.Node, new Uploads(), null, true);
            Greet(accepted.Handshake);
        }

        private void LeaveLostNode()
        {
            var accepted = attempt;
            suspicion.WasTrue();
            Dialer.FellSilent(linkPatience / RoundTripsOfPatience);
            Dialer.LeftLostNode(Clock.Now, accepted.Node);
            ForgetConnection();
            (link, uploads, attempt) = (accepted.Link, new Uploads(), null);
            Greet(accepted.Handshake);
            client.RaiseEnded(new ConnectionException(EndReason.NodeSilent, "the node did not answer in time"), false);
        }

        private void GiveUpMove()
        {
            attempt?.Link.Close();
            attempt = null;
        }
    }
}
