using System;
using System.Collections.Generic;
using System.Linq;
using System.Runtime.CompilerServices;

[assembly: InternalsVisibleTo("Worldkeep.Tests")]

namespace Worldkeep
{
    public enum Status
    {
        /// <summary>Between connections. The cache is still exact for its offset.</summary>
        Offline,
        Connecting,
        Live,
        Closing,
        /// <summary>Trying again would not help. See <see cref="Client.StopReason"/>.</summary>
        Stopped,
    }

    public enum UpdateCause
    {
        Transaction,
        /// <summary>The queries have changed, or a suspended one is served again.</summary>
        Queries,
        /// <summary>A fresh copy, reported as its difference from what the cache held.</summary>
        Snapshot,
    }

    /// <summary>One whole step of the cache. Each table's `Changes` and `Events` say what it did.</summary>
    public readonly struct Update
    {
        public readonly UpdateCause Cause;
        public readonly ulong Offset;
        /// <summary>When the transaction ran, or the world's time at the offset, in whole milliseconds.</summary>
        public readonly Timestamp Time;
        /// <summary>What the logic set as the transaction's tag. It is empty otherwise.</summary>
        public readonly byte[] Tag;
        /// <summary>Set if the transaction is this client's call.</summary>
        public readonly Outcome Call;
        /// <summary>
        /// Set on a snapshot that may not have all the events since the last update, as after a long time away. Also set when a
        /// query on events takes effect after a lost connection, and a call that was made after it may have run already.
        /// </summary>
        public readonly bool LacksEvents;

        internal Update(UpdateCause cause, ulong offset, ulong millis, byte[] tag, Outcome call, bool lacksEvents = false) =>
            (Cause, Offset, Time, Tag, Call, LacksEvents) =
                (cause, offset, new Timestamp((long)millis * 1000), tag, call, lacksEvents);
    }

    /// <summary>
    /// A cache of the rows that its queries select, and calls that run at most once. It reconnects, resumes and settles its
    /// calls by itself. Use it from one thread, and poll it each frame: the cache moves and events are raised only then.
    /// </summary>
    public sealed class Client : IDisposable
    {
        /// <summary>A client that waits looks at its timers this often, in milliseconds.</summary>
        private const double WaitMax = 10;

        private readonly Session session;
        private readonly int pendingCallsMax;
        private bool isBusy;
        /// <summary>Set from `Dispose` until the step that it was called in is complete, and the session has stopped.</summary>
        private ConnectionException disposal;

        /// <summary>It starts to connect at the first poll.</summary>
        public Client(ClientOptions options) =>
            (session, pendingCallsMax) = (new Session(this, options.Copy()), options.PendingCallsMax);

        /// <summary>The cache has taken one whole step.</summary>
        public event Action<Update> Updated;

        /// <summary>
        /// Raised once for each call, in order, when the cache shows its changes. That includes the calls of a save.
        /// </summary>
        public event Action<Outcome> Finished;

        /// <summary>A node has welcomed the client. A guest now has a fresh <see cref="Token"/>.</summary>
        public event Action Connected;

        /// <summary>The cache stands, and the transactions that it missed follow.</summary>
        public event Action Resumed;

        /// <summary>It only informs: the client tries again by itself.</summary>
        public event Action<ConnectionException> Disconnected;

        public event Action<ConnectionException> Stopped;

        /// <summary>A standing query cannot be served for now, and the cache lacks its rows.</summary>
        public event Action<QueryException> QuerySuspended;

        public event Action<uint> QueryRestored;

        public Cache Cache => session.Cache;

        public Status Status => disposal != null ? Status.Stopped : session.Status;

        public ConnectionException StopReason => session.StopReason ?? disposal;

        /// <summary>The position among the nodes of the one that it is on, or will try next.</summary>
        public int Node => session.Dialer.Node;

        /// <summary>Known from the first welcome on.</summary>
        public Identity? Identity => session.Identity;

        /// <summary>
        /// The token for later connections. A call runs only as the player whose token the client had when it was made. So
        /// after another player's is set, the next call makes a new connection, on which the earlier calls that have not been
        /// sent are cancelled.
        /// </summary>
        public string Token
        {
            get => session.Token;
            set => session.Token = value ?? throw new ArgumentNullException(nameof(value));
        }

        /// <summary>What the nodes' clock shows now, once one has welcomed the client.</summary>
        public Timestamp? ServerTime => session.ServerClock.Time(Clock.Now);

        /// <summary>The latest that was measured to this node.</summary>
        public TimeSpan? RoundTrip => session.ServerClock.RoundTrip;

        /// <summary>Whether small calls go by datagram now. Otherwise the WebSocket carries them.</summary>
        public bool UsesDatagrams => session.UsesDatagrams;

        /// <summary>By id, with the reason. Each is tried again until it can be served, or is dropped or replaced.</summary>
        public IReadOnlyDictionary<uint, QueryException> SuspendedQueries => session.Subscriptions.Suspended;

        public int PendingCalls => session.Requests.Pending.Count;

        /// <summary>
        /// Sends what is waiting, and applies whole transactions until the budget is spent. It never waits, and always takes one
        /// step if there is any. What a handler throws comes out of here, once its step is complete.
        /// </summary>
        public void Poll(TimeSpan budget)
        {
            double deadline = Clock.Now + budget.TotalMilliseconds;
            Begin();
            try
            {
                session.Arrival.Reset();
                session.Tend(deadline);
                session.TakeSteps(deadline);
                session.Tend(deadline);
            }
            finally
            {
                End();
            }
        }

        /// <summary>Sends the calls and queries that have been made, which otherwise wait for the next poll.</summary>
        public void Flush()
        {
            // A poll ends by sending.
            if (isBusy) return;
            Begin();
            try
            {
                session.SendNow();
            }
            finally
            {
                End();
            }
        }

        /// <summary>
        /// For a program without frames: polls until `isDone`, sleeping in between. Returns false if the time runs out
        /// first.
        /// </summary>
        public bool PollUntil(Func<bool> isDone, TimeSpan timeout)
        {
            bool isEndless = timeout == System.Threading.Timeout.InfiniteTimeSpan;
            for (double end = isEndless ? double.PositiveInfinity : Clock.Now + timeout.TotalMilliseconds; ;)
            {
                Poll(TimeSpan.FromMilliseconds(WaitMax));
                double left = end - Clock.Now;
                if (isDone()) return true;
                if (left <= 0) return false;
                if (!session.HasSteps) session.Arrival.Wait((int)Math.Ceiling(Math.Min(left, WaitMax)));
            }
        }

        /// <summary>
        /// Polls until the answer has come. After a <see cref="TimeoutException"/> a call is still pending, so do not make
        /// it again.
        /// </summary>
        public T Wait<T>(Pending<T> pending, TimeSpan timeout) =>
            PollUntil(() => pending.IsDone, timeout)
                ? pending.Result
                : throw new TimeoutException($"no answer has come in {timeout}");

        /// <summary>The result is the query's id, once its rows are in the cache.</summary>
        public Pending<uint> Subscribe(Query query)
        {
            uint id = NewQueryId();
            return Change(new QueryChange { Set = { [id] = query } }, _ => id);
        }

        /// <summary>
        /// Only the rows that enter or leave are sent. Replacements that wait for a connection collapse into the last, and
        /// share its answer.
        /// </summary>
        public Pending<ulong> ReplaceQuery(uint id, Query query) => ChangeQueries(new QueryChange { Set = { [id] = query } });

        public Pending<ulong> Unsubscribe(uint id) => ChangeQueries(new QueryChange { Drop = { id } });

        /// <summary>The result is the offset at which the change took effect.</summary>
        public Pending<ulong> ChangeQueries(QueryChange change) => Change(change, offset => offset);

        public uint NewQueryId() => session.Subscriptions.NewId();

        /// <summary>Runs a query once, and leaves the cache alone.</summary>
        public Pending<QueryRows<TRow>> Query<TRow>(TableDef<TRow> table, Query query) where TRow : struct =>
            Ask(query, _ => table);

        public Pending<QueryRows<DynamicRow>> Query(Query query) => Ask(query, TableDef<DynamicRow>.Dynamic);

        /// <summary>
        /// Calls run in the order that they are made, each at most once. `label` comes back with the outcome, even after a
        /// save. The world refuses a call that it cannot run within `expires`. `predict` says what the call is expected to do,
        /// for <see cref="Predicted"/> to show until its outcome comes.
        /// </summary>
        public PendingCall<TValue, TError> Call<TArguments, TValue, TError>(
            CallDef<TArguments, TValue, TError> call, TArguments arguments, ulong label = 0, TimeSpan? expires = null,
            Action<Predicted> predict = null)
        {
            if (expires < TimeSpan.Zero) throw new ArgumentException("a call cannot expire before it is made");
            byte[] encoded = call.Arguments.Encode(arguments);
            Wire.CheckSize("the arguments", encoded.Length, Wire.ArgumentBytesMax);
            var request = new Request { Body = encoded, Label = label, Prediction = predict };
            if (expires is TimeSpan patience)
            {
                session.ServerClock.ExpectDeadline();
                request.Deadline = Clock.Now + patience.TotalMilliseconds;
                request.ExpiresAtLatest = session.ServerClock.Latest(Clock.Now, request.Deadline.Value);
            }
            return Submit(call, request);
        }

        public PendingCall<TValue, TError> Call<TValue, TError>(CallDef<Unit, TValue, TError> call) => Call(call, default);

        /// <summary>
        /// The cache as it will be if the pending calls do what is predicted. This runs their predictions, in order, so ask once
        /// a frame.
        /// </summary>
        public Predicted Predicted()
        {
            var rows = new Predicted(Cache);
            session.Requests.Pending.Predict(rows);
            return rows;
        }

        /// <summary>`delay` should be a little over the time between two updates of a row, plus their way here.</summary>
        public Interpolator<TRow, TKey> Interpolate<TRow, TKey>(TableDef<TRow, TKey> table, TimeSpan delay) where TRow : struct =>
            new Interpolator<TRow, TKey>(this, table, delay);

        /// <summary>
        /// For programs without bindings, once the client has been live. <see cref="Dynamic"/> describes the values.
        /// </summary>
        public CallDef<object, object, object> CallNamed(string name)
        {
            var call = session.Requests.Catalog?.Called(name)
                ?? throw new ArgumentException($"the client knows of no call `{name}` that this identity may make");
            return new CallDef<object, object, object>(name, Dynamic.CodecOf(call.Arguments), Dynamic.CodecOf(call.Value),
                Dynamic.CodecOf(call.Error), reusesName: call.Name == name && call.ReusesName);
        }

        /// <summary>Asks about any request of this identity that was not acknowledged.</summary>
        public Pending<Outcome<TValue, TError>> Lookup<TArguments, TValue, TError>(
            RequestId request, CallDef<TArguments, TValue, TError> call)
        {
            var pending = NewPending<Outcome<TValue, TError>>();
            session.Questions.LookUp(request, found => found.Read(session.Requests.Catalog, call.Signature).As(call), pending);
            return pending;
        }

        /// <summary>
        /// For administrators. The value is the report. `consent` has the names of the losses that the plan asks about.
        /// </summary>
        public PendingCall<string, string> Publish(byte[] module, IEnumerable<string> consent = null, bool dryRun = false)
        {
            Wire.CheckSize("the module", module.Length, Wire.ModuleBytesMax);
            var body = new Writer().Bytes(module).Bool(dryRun);
            body.List(consent?.ToArray() ?? Array.Empty<string>(), name => body.String(name)).Bool(false);
            return Submit(Request.Publish, new Request { Body = body.ToArray() });
        }

        /// <summary>
        /// What <see cref="ClientOptions.Saved"/> needs to settle the pending calls in another process. One that has no ID
        /// yet finishes there as unknown.
        /// </summary>
        public byte[] Save() => session.Requests.Save(session.History);

        /// <summary>
        /// With <see cref="ClientOptions.ManualAcknowledge"/>, lets the world forget the outcomes that the game has had.
        /// </summary>
        public void Acknowledge() => session.Requests.Kept.Acknowledge();

        /// <summary>
        /// Drops the connection without warning, and makes a new one. It also starts a stopped client again. After a
        /// <see cref="Close"/>, it logs out first.
        /// </summary>
        public void Reconnect()
        {
            if (disposal == null) session.Reconnect();
        }

        /// <summary>
        /// Logs out, and <see cref="Stopped"/> follows in a poll. Pending calls are cancelled, unless they have run.
        /// </summary>
        public void Close() => session.Close();

        /// <summary>
        /// Logs out and stops at once, with no further poll. If the node does not hear of it, it waits out its grace
        /// period. In a handler, the step that is being reported is the last.
        /// </summary>
        public void Dispose()
        {
            disposal = Ending.Closed();
            session.Close();
            Flush();
        }

        private void Begin()
        {
            if (isBusy) throw new InvalidOperationException("a client cannot be polled from its own handlers, or from two threads");
            isBusy = true;
        }

        private void End()
        {
            if (disposal != null) session.Abandon();
            (isBusy, disposal) = (false, null);
            session.Callbacks.Rethrow();
        }

        private void CheckRunning()
        {
            if (StopReason != null)
                throw new InvalidOperationException($"the client has stopped: {StopReason.Message}", StopReason);
        }

        private Pending<T> NewPending<T>()
        {
            CheckRunning();
            return new Pending<T>(session.Callbacks);
        }

        private Pending<T> Change<T>(QueryChange change, Func<ulong, T> result)
        {
            var pending = NewPending<T>();
            session.Subscriptions.Push(change, Status != Status.Live, (offset, error) => pending.Settle(result(offset), error));
            return pending;
        }

        private Pending<QueryRows<TRow>> Ask<TRow>(Query query, Func<Shape, TableDef<TRow>> table) where TRow : struct
        {
            var pending = NewPending<QueryRows<TRow>>();
            session.Questions.Ask(query, table, pending);
            return pending;
        }

        private PendingCall<TValue, TError> Submit<TArguments, TValue, TError>(
            CallDef<TArguments, TValue, TError> call, Request request)
        {
            CheckRunning();
            if (PendingCalls >= pendingCallsMax)
                throw new InvalidOperationException($"{PendingCalls} calls are waiting for their outcomes already");
            request.Signature = call.Signature;
            var pending = new PendingCall<TValue, TError>(session.Callbacks, request);
            request.Settle = (outcome, error) => pending.Settle(outcome?.As(call), error);
            request.ChangesBefore = session.Subscriptions.Asked;
            session.Requests.Push(request);
            return pending;
        }

        internal void RaiseUpdated(Update update) => session.Callbacks.Raise(Updated, update);

        internal void RaiseFinished(Outcome outcome)
        {
            if (Finished != null) session.Requests.Kept.HandOver();
            session.Callbacks.Raise(Finished, outcome);
        }

        internal void RaiseConnected() => session.Callbacks.Raise(Connected);

        internal void RaiseResumed() => session.Callbacks.Raise(Resumed);

        internal void RaiseEnded(ConnectionException reason, bool hasStopped) =>
            session.Callbacks.Raise(hasStopped ? Stopped : Disconnected, reason);

        internal void RaiseQueryNews(QueryException[] leftOut, uint? restored)
        {
            foreach (var error in leftOut) session.Callbacks.Raise(QuerySuspended, error);
            if (restored is uint id) session.Callbacks.Raise(QueryRestored, id);
        }
    }
}
