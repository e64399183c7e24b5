using System;
using System.Threading;
using System.Threading.Tasks;

namespace Worldkeep
{
    /// <summary>A client's connections: one at a time, and a new one whenever that may help. Times are in milliseconds.</summary>
    internal sealed partial class Session
    {
        private enum Phase { Offline, Opening, Greeting, Syncing, Live, Closing }

        /// <summary>`SameNode` passes over even the preferred one, so that a bad token is refused twice in a row.</summary>
        private enum Recovery { Here, SameNode, Elsewhere, Stop }

        /// <summary>What the game has asked for, to be done between two steps.</summary>
        private enum Wish { None, Reconnect, Close }

        /// <summary>If the whole process was held up, the connection's threads get this long to catch up.</summary>
        private const double SecondLook = 50;
        /// <summary>A handshake is two or three round trips, and each loss on a long link costs several.</summary>
        private const double HandshakesOfPatience = 6, RoundTripsOfPatience = 12, LinkPatienceMax = 6000;
        /// <summary>Keeps a game that calls again on each refusal from spinning.</summary>
        private const double RefusalDelay = 20;
        public const double HeartbeatPeriod = 15_000;
        /// <summary>A node drops a client that has sent nothing for this long.</summary>
        private const double ClientSilenceMax = 90_000;

        public readonly Cache Cache;
        public readonly Requests Requests;
        public readonly Dialer Dialer;
        public readonly Subscriptions Subscriptions = new Subscriptions();
        public readonly Questions Questions = new Questions();
        public readonly ServerClock ServerClock = new ServerClock();
        public readonly Callbacks Callbacks = new Callbacks();
        /// <summary>Set when a connection has new steps.</summary>
        public readonly ManualResetEventSlim Arrival = new ManualResetEventSlim();
        private readonly Client client;
        private readonly ClientOptions options;
        private Writer outgoing = new Writer();
        private Link link;
        private Phase phase;
        private Wish wish;
        /// <summary>The game asked to reconnect while a logout was under way, which ends first.</summary>
        private bool reopens;
        private string token;
        /// <summary>A Welcome renews this token, and not one that the game has set since.</summary>
        private string tokenSent;
        /// <summary>
        /// From asking for a fresh token until it has been tried, so that one which is refused at once is not asked for again.
        /// </summary>
        private bool hasAskedForToken;
        private Task<string> freshToken;
        private HistoryMark? history;
        /// <summary>Whether the cache holds exactly the results of the standing queries.</summary>
        private bool isResumable;
        /// <summary>That of the last Welcome. Another build may give the same queries other rows.</summary>
        private ulong nodeBuild;
        private double connectAt, heardAt, sentAt, linkPatience;
        private Uploads uploads;
        private readonly LivePatience livePatience = new LivePatience();
        /// <summary>When a request or an acknowledgement was last sent.</summary>
        private double acknowledgedAt;
        /// <summary>`sentAt` by the time of day, which goes on while the machine sleeps.</summary>
        private DateTime sentOn;
        private double? overdueSince, refusalDue;
        /// <summary>Only a call with no other before it is timed, and never one that is sent again.</summary>
        private bool mayTimeCall;
        private double? calledAt;

        public Session(Client client, ClientOptions options)
        {
            (this.client, this.options, token) = (client, options, options.Token ?? "");
            Cache = new Cache(options.Tables);
            Dialer = new Dialer(options.Nodes, options.PreferredNode, options.RetryDelayMax.TotalMilliseconds);
            Requests = new Requests(options.ManualAcknowledge, ServerClock);
            try
            {
                if (options.Saved != null) history = Requests.Restore(options.Saved);
            }
            catch (DecodeException error)
            {
                throw new ArgumentException($"`Saved` is not what `Save` returned: {error.Message}", error);
            }
        }

        public ConnectionException StopReason { get; private set; }

        public Identity? Identity { get; private set; }

        public bool UsesDatagrams => link?.UsesDatagrams ?? false;

        public bool HasSteps => link?.Decoder.Steps.IsEmpty == false || link?.Decoder.IsPaused == true || staging != null;

        public Status Status => StopReason != null ? Status.Stopped : phase switch
        {
            Phase.Offline => Status.Offline,
            Phase.Closing => Status.Closing,
            // The cache is still the last player's.
            _ when Requests.Stream.IsSwitching => Status.Connecting,
            Phase.Live => Status.Live,
            _ => isArriving ? Status.Live : Status.Connecting,
        };

        /// <summary>Every token from the game comes through here.</summary>
        public string Token
        {
            get => token;
            set
            {
                if (value == token) return;
                if (!Tokens.IsSamePlayer(value, token))
                {
                    Requests.SwitchPlayer();
                    isCacheStale = true;
                }
                // A late answer must not replace it.
                (token, freshToken) = (value, null);
            }
        }

        /// <summary>For a Hello or a save.</summary>
        public HistoryMark? History =>
            history is HistoryMark known ? new HistoryMark(known.Term, Math.Max(known.Offset, Cache.Offset)) : history;

        public void Close()
        {
            Requests.Pending.CancelAll();
            (wish, reopens) = (Wish.Close, false);
        }

        public void Reconnect()
        {
            reopens = phase == Phase.Closing || phase >= Phase.Greeting && wish == Wish.Close;
            if (!reopens) wish = Wish.Reconnect;
            (StopReason, hasAskedForToken, freshToken) = (null, false, null);
        }

        /// <summary>Does all that needs no step: wishes, timers and sending.</summary>
        /// <param name="deadline">For a link that decodes on this thread.</param>
        public void Tend(double deadline = 0)
        {
            ServerClock.AllowForSleep(Clock.StartedOn());
            link?.Poll(deadline);
            attempt?.Link.Poll(deadline);
            double now = Clock.Now;
            if (wish != Wish.None) Grant(now);
            if (attempt != null) TendMove(now);
            if (link != null) Watch(now);
            if (phase == Phase.Live) SuspectNode(now);
            EmptyStaleCache();
            if (link == null && StopReason == null && now >= connectAt) Connect(now);
            if (phase == Phase.Live) RefuseHeld(now);
            Flush();
            Callbacks.RunDeferred();
        }

        private void Grant(double now)
        {
            var granted = wish;
            wish = Wish.None;
            if (granted == Wish.Reconnect)
            {
                Dialer.ForgetFailures();
                connectAt = now;
                if (link != null) Lose(Dropped());
                return;
            }
            // The calls that wait may be the next session's.
            if (!reopens && !Requests.MustSwitchNow) Flush();
            if (StopReason != null) Requests.Stop(Ending.Closed());
            else if (phase is Phase.Greeting or Phase.Syncing or Phase.Live)
            {
                // Before the rows, the node has yet to repeat the outcomes.
                if (phase == Phase.Live) outgoing.Start(ClientMessage.Acknowledge).Varint(Requests.Kept.Acknowledged).End();
                Send(outgoing.Start(ClientMessage.Goodbye).End().Length);
                isLeftUnwelcomed = phase == Phase.Greeting;
                Enter(Phase.Closing);
            }
            else if (phase != Phase.Closing) Lose(Ending.Closed());
        }

        private static ConnectionException Dropped() =>
            new ConnectionException(EndReason.Dropped, "the game dropped the connection");

        /// <summary>Says goodbye if it can, and does not wait for the answer.</summary>
        public void Abandon()
        {
            Close();
            Grant(Clock.Now);
            if (link != null) Lose(Ending.Closed());
            Callbacks.RunDeferred();
        }

        private void Connect(double now)
        {
            if (freshToken != null)
            {
                if (!freshToken.IsCompleted) return;
                var answer = freshToken;
                freshToken = null;
                // An empty token would make the player a new guest.
                if (answer.Status != TaskStatus.RanToCompletion || string.IsNullOrEmpty(answer.Result))
                {
                    Lose(new ConnectionException(EndReason.Unauthenticated,
                        "its token was refused, and the game gave it no other", answer.Exception));
                    return;
                }
                Token = answer.Result;
            }
            link = options.OpenLink(Dialer.Next, options, new FrameDecoder(Cache), Arrival);
            linkPatience = 0;
            uploads = new Uploads();
            Enter(Phase.Opening);
        }

        private void Enter(Phase next) => (phase, heardAt, overdueSince) = (next, Clock.Now, null);

        public void Opened(Link opened, double handshake)
        {
            if (opened == link) Greet(handshake);
            else AskNextNode(handshake);
        }

        private void Greet(double handshake)
        {
            EmptyStaleCache();
            linkPatience = Math.Min(HandshakesOfPatience * handshake, LinkPatienceMax);
            (mayTimeCall, calledAt, tokenSent) = (Requests.Pending.Count == 0, null, token);
            if (Requests.MustLeaveNow)
            {
                Requests.LoseStream();
                isResumable = false;
            }
            link.Decoder.Announced = isResumable ? Cache.Offset : 0;
            Dialer.Opened(Clock.Now);
            ulong features = Wire.ClockFeature | Wire.PackedFeature | Wire.MovesFeature | (Dialer.MayHoldHello ? Wire.HoldHelloFeature : 0);
            features |= Wire.WholeCountsFeature | Wire.SignInsFeature | Wire.ResultVersionsFeature | Wire.RefusalsFeature | Wire.FallbacksFeature;
            features |= Wire.KeptTablesFeature;
            if (Requests.Stream.SignedInAt != null) features |= Wire.ContinuesFeature | Wire.SignInAgeFeature;
            if (link.HearsOnlyWholeMessages) features |= Wire.ShortPartsFeature;
            outgoing.Count((int)ClientMessage.Hello).Count(Wire.Version).Varint(features);
            outgoing.String(token).Bool(options.Presence);
            Requests.Stream.WriteResume(outgoing, Requests.Kept.Acknowledged, isResumable ? Cache.Offset : (ulong?)null, token);
            Subscriptions.WriteHello(outgoing.Varint(Requests.Catalog?.Hash ?? 0), isResumable);
            Subscriptions.WriteHelloEnd(HistoryMark.Write(outgoing, History).Varint(Requests.Stream.Settled));
            outgoing.Varint(nodeBuild).Varint(Requests.Stream.SignInId);
            if (Requests.Stream.SignedInAt is ulong signedInAt) outgoing.Varint(signedInAt).Varint(ServerClock.SignInAge(Clock.Now));
            Questions.AskAgain();
            ServerClock.Greeted(Clock.Now);
            Send(outgoing.Length);
            acknowledgedAt = sentAt;
            Enter(Phase.Greeting);
        }

        /// <summary>Notices a silent node.</summary>
        private void Watch(double now)
        {
            // A node is not at fault while the game is behind.
            if (phase != Phase.Closing) heardAt = HasSteps || link.IsDecoding ? now : Math.Max(heardAt, link.HeardAt);
            // A Welcome takes a commit, which may have to wait for an election.
            int patience = phase >= Phase.Live ? 1 : Dialer.Patience * (phase == Phase.Greeting ? 2 : 1);
            if (phase == Phase.Live)
            {
                livePatience.Note(now, now - heardAt > options.SilenceMax.TotalMilliseconds + linkPatience);
                patience = livePatience.Factor;
            }
            bool isPassedOver = now >= link.DialledAt + Dialer.AcceptPatience;
            double due = heardAt + patience * options.SilenceMax.TotalMilliseconds + linkPatience;
            if (phase == Phase.Greeting && Dialer.MayHoldHello) due += Wire.HelloHold;
            if (now >= due && phase != Phase.Closing)
            {
                // Only the largest addition counts, since their sum could outlast the grace period.
                double added = Math.Max(uploads.Patience(heardAt), suspicion.Patience(options.SilenceMax.TotalMilliseconds));
                due += Math.Max(added - linkPatience, 0);
            }
            if (!isPassedOver && now < due)
                overdueSince = null;
            else if (now >= (overdueSince ??= now) + SecondLook)
            {
                if (phase == Phase.Live) Dialer.FellSilent(linkPatience / RoundTripsOfPatience);
                if (phase == Phase.Live && link.HearsOnlyWholeMessages) livePatience.FellSilent(now);
                if (!isPassedOver) Dialer.TimedOut();
                Lose(isPassedOver
                    ? new ConnectionException(EndReason.Network, "the node's machine did not accept the connection in time")
                    : new ConnectionException(EndReason.NodeSilent, "the node did not answer in time"));
            }
        }

        private void RefuseHeld(double now)
        {
            if (!Requests.Pending.HasOneToRefuse) refusalDue = null;
            else if (Requests.Pending.Limit != 0 || now >= (refusalDue ??= now + RefusalDelay))
            {
                refusalDue = null;
                // A handler may make more calls.
                for (int left = Requests.Pending.Count; left > 0 && Report(Requests.NextRefused()); left--) { }
                // Those were held only because they came behind these.
                Requests.Pending.NumberHeld();
            }
        }

        /// <summary>Changes of queries go first, so that a call's rows reach a query that was made before it.</summary>
        public void Flush()
        {
            if (phase is not (Phase.Syncing or Phase.Live) || wish == Wish.Reconnect) return;
            double quiet = Clock.Now - sentAt;
            // After a long pause the node has dropped the connection, whatever frames are still to be read. A call that was
            // written into it would be in doubt for nothing.
            bool isDropped = Math.Max(quiet, (DateTime.UtcNow - sentOn).TotalMilliseconds) > ClientSilenceMax;
            if (phase == Phase.Syncing)
            {
                // The rows may take long on a narrow link. Nothing is acknowledged until the node has repeated the outcomes.
                if (!isDropped && quiet >= HeartbeatPeriod) Send(outgoing.Start(ClientMessage.Acknowledge).Varint(0).End().Length);
                return;
            }
            if (isDropped || Requests.MustLeaveNow)
            {
                Lose(new ConnectionException(isDropped ? EndReason.Silent : EndReason.Superseded, ""));
                return;
            }
            if (Requests.MustSwitchNow)
            {
                Lose(Dropped());
                return;
            }
            for (int whole = 0; !Requests.Stream.IsSwitching && WriteNext(); whole = outgoing.Length)
            {
                if (whole > 0 && outgoing.Length > Wire.MessageBytesMax) Send(whole);
            }
            if (outgoing.Length == 0 && quiet >= HeartbeatPeriod) Acknowledge();
            SendLive();
            if (Clock.Now - acknowledgedAt >= Requests.Kept.AcknowledgementDelay(Requests.Pending.AwaitsOutcome)) Acknowledge();
        }

        private void Acknowledge()
        {
            Requests.Kept.WriteAcknowledgement(outgoing, Requests.Pending.AwaitsOutcome);
            SendLive();
            acknowledgedAt = sentAt;
        }

        /// <summary>A `Ping` goes along if one is due, but not with a long message, which may have no room for it.</summary>
        private void SendLive()
        {
            const int companyBytesMax = 1024;
            if (outgoing.Length <= companyBytesMax && ServerClock.Asks(Clock.Now, outgoing.Length > 0))
                outgoing.Start(ClientMessage.Ping).End();
            if (outgoing.Length > 0) Send(outgoing.Length);
        }

        private bool WriteNext() =>
            Subscriptions.WriteNext(outgoing) || Requests.WriteRefusals(outgoing) || WriteRequest() || Questions.WriteNext(outgoing);

        private bool WriteRequest()
        {
            // A new schema may wait behind rows that the budget has left undecoded. Only a call that needs one pays for them.
            if (link.HasPaused && Requests.IsNextUnknownTo(link.Decoder.NewestCatalog ?? Requests.Catalog))
                link.Poll(double.PositiveInfinity);
            // A call that is written into an ended link would count as sent, and so could not follow a new schema.
            if (MustReadAhead() || link.HasEnded) return false;
            // The world would refuse a call under an id that it has given up. The outcome comes after the schema's step.
            var catalog = link.Decoder.NewestCatalog ?? Requests.Catalog;
            int start = outgoing.Length;
            if (!Requests.WriteNext(outgoing, Subscriptions, catalog, out ulong sequence)) return false;
            acknowledgedAt = Clock.Now;
            uploads.Sent(acknowledgedAt, sequence, outgoing.Length - start);
            if (mayTimeCall) (mayTimeCall, calledAt) = (false, acknowledgedAt);
            return true;
        }

        /// <summary>
        /// A new schema may wait behind a full backlog. So before a call is sent, the link reads up to the answer to a look-up,
        /// which comes behind all that the node had sent.
        /// </summary>
        private bool MustReadAhead()
        {
            if (Requests.Pending.FirstUnsent is not { Intent: Intent.Run } request) return false;
            if (!link.IsReadingAhead && !request.HasReadAhead && link.StartReadingAhead())
            {
                Requests.Pending.NoteReadingAhead();
                Questions.LookUp(default, _ => { }, _ => { });
            }
            return link.IsReadingAhead;
        }

        /// <summary>As `Tend`, but it waits while the link reads ahead, so that the calls are sent.</summary>
        public void SendNow()
        {
            Tend();
            if (Requests.Pending.FirstUnsent == null) return;
            link?.AwaitReadingAhead();
            Requests.Pending.NoteReadingAhead();
            Tend();
        }

        /// <summary>Sends the first bytes of `outgoing` as one message.</summary>
        private void Send(int count)
        {
            link.Send(outgoing.Buffer, count);
            outgoing.DropFirst(count);
            if (outgoing.Length == 0 && count > Wire.MessageBytesMax) outgoing = new Writer();
            (sentAt, sentOn) = (Clock.Now, DateTime.UtcNow);
        }

        private void ForgetConnection()
        {
            link?.Close();
            (link, phase, staging, refusalDue, isArriving) = (null, Phase.Offline, null, null, false);
            (suspicion.Node, isLeftUnwelcomed) = (null, false);
            Cache.Reset();
            Requests.Pending.SetLimit(null);
            if (Requests.Pending.Count > 0) Subscriptions.NoteCallsInDoubt(Requests.Pending.Newest, Requests.Catalog);
            Subscriptions.Disconnected();
        }

        /// <summary>Ends the connection, and decides whether and where to try again.</summary>
        public void Lose(ConnectionException reason)
        {
            if (phase == Phase.Closing) reason = reopens ? Dropped() : Ending.Closed();
            if (reopens) Requests.Stream.SignOut();
            if (reopens) (wish, reopens) = (Wish.None, false);
            GiveUpMove();
            ForgetConnection();
            // A fresh token may expire before any node can be reached.
            hasAskedForToken &= reason.Reason == EndReason.Unauthenticated;
            var (recovery, node) = (reason.IsTemporary ? Recovery.Elsewhere : Recover(reason.Reason), Dialer.Node);
            if (recovery == Recovery.Stop)
            {
                StopReason = reason;
                Release(reason);
            }
            else connectAt = Dialer.Lost(Clock.Now, recovery == Recovery.Elsewhere);
            if (reason.Reason == EndReason.Superseded && Requests.Stream.GivesWay) connectAt = Clock.Now + options.RetryDelayMax.TotalMilliseconds;
            if (recovery == Recovery.SameNode) Dialer.Node = node;
            if (recovery != Recovery.Stop) EmptyStaleCache();
            client.RaiseEnded(reason, recovery == Recovery.Stop);
        }

        private void Release(ConnectionException reason)
        {
            Requests.Stop(reason);
            Subscriptions.Stop(reason);
            Questions.Stop(reason);
        }

        private void GiveUpStream(bool isGone)
        {
            isResumable = false;
            Requests.StreamRefused(isGone);
        }

        /// <summary>`Here` means that the node was not at fault.</summary>
        private Recovery Recover(EndReason reason)
        {
            switch (reason)
            {
                case EndReason.Protocol:
                    isResumable = false;
                    return Recovery.Elsewhere;
                case EndReason.Superseded:
                    if (Requests.Evicted()) GiveUpStream(false);
                    return Recovery.Elsewhere;
                case EndReason.Network or EndReason.NodeSilent or EndReason.OverLimit or EndReason.Unavailable:
                    return Recovery.Elsewhere;
                case EndReason.Dropped or EndReason.Lagging or EndReason.Silent:
                // It concerns the last player, and the next one's token has yet to be tried.
                case EndReason.Denied or EndReason.BadQuery when Requests.Stream.IsSwitching:
                case EndReason.BadQuery when Subscriptions.BlameHello():
                    return Recovery.Here;
                case EndReason.OtherWorld or EndReason.StreamGone:
                    if (reason == EndReason.OtherWorld && Cache.Offset > 0) Requests.Pending.HistoryLost();
                    if (reason == EndReason.OtherWorld) (isCacheStale, history) = (true, null);
                    GiveUpStream(reason == EndReason.StreamGone);
                    return Recovery.Here;
                case EndReason.Unauthenticated when token != tokenSent:
                    return Recovery.SameNode;
                case EndReason.Unauthenticated when options.FreshToken != null && !hasAskedForToken:
                    (hasAskedForToken, freshToken) = (true, AskForToken());
                    // The game's function may have set the token itself.
                    if (token != tokenSent) freshToken = null;
                    return Recovery.SameNode;
                default:
                    return Recovery.Stop;
            }
        }

        /// <summary>Whatever the game's function throws ends up in the task.</summary>
        /// <summary>It awaits nothing, since a web build has no pool of threads to go on in.</summary>
        private Task<string> AskForToken()
        {
            try
            {
                return options.FreshToken() ?? Task.FromResult("");
            }
            catch (Exception error)
            {
                return Task.FromException<string>(error);
            }
        }
    }
}
