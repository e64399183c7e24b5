using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep
{
    /// <summary>The calls that have no outcome yet, in the order in which they run and finish.</summary>
    internal sealed class PendingCalls
    {
        private readonly RequestStream stream;
        /// <summary>Those that have a number come first.</summary>
        private readonly List<Request> requests = new List<Request>();

        public PendingCalls(RequestStream stream) => this.stream = stream;

        /// <summary>How many need no sending on this connection.</summary>
        public int Sent { get; private set; }

        /// <summary>Whether an outcome is still to come on this connection.</summary>
        public bool AwaitsOutcome => Sent > 0;

        public IReadOnlyList<Request> All => requests;

        public int Count => requests.Count;

        public Request Oldest => requests.Count > 0 ? requests[0] : null;

        public Request FirstUnsent => Sent < requests.Count ? requests[Sent] : null;

        public Request Newest => requests[requests.Count - 1];

        /// <summary>0 if none has a number.</summary>
        public ulong HighestSequence => requests.FindLast(request => request.HasNumber)?.Id.Sequence ?? 0;

        /// <summary>
        /// While so many calls are pending, new ones get no number. They can then be refused here, which costs the world
        /// nothing.
        /// </summary>
        public uint? Limit { get; private set; }

        /// <summary>The last player's limit is not the next one's.</summary>
        private bool IsLimited => Limit != null && !stream.IsSwitching;

        /// <summary>Calls finish in order, so one without a number waits for those before it.</summary>
        public bool HasOneToRefuse => IsLimited && Oldest?.HasNumber == false;

        public void Push(Request request)
        {
            request.Owner = stream.Player;
            if (requests.Count == 0 || requests[requests.Count - 1].HasNumber) Number(request, requests.Count);
            requests.Add(request);
        }

        public void Restore(IEnumerable<Request> restored) => requests.AddRange(restored);

        public void NoteSent() => requests[Sent++].MayHaveRun = true;

        /// <summary>One that has a number finishes only once it counts as sent.</summary>
        public Request TakeOldest()
        {
            var request = requests[0];
            requests.RemoveAt(0);
            if (request.HasNumber) Sent--;
            return request;
        }

        private void Number(Request request, int position)
        {
            if (Limit == null || position < Limit) stream.Number(request);
        }

        /// <summary>If it is lifted, the calls that have not been refused by now are sent after all.</summary>
        public void SetLimit(uint? limit)
        {
            bool isLifted = Limit != null && limit == null;
            Limit = limit;
            if (isLifted) NumberHeld();
        }

        /// <summary>As far as the limit allows.</summary>
        public void NumberHeld()
        {
            for (int at = 0; at < requests.Count; at++)
            {
                if (!requests[at].HasNumber) Number(requests[at], at);
            }
        }

        public void Predict(Predicted rows)
        {
            for (int at = 0; at < requests.Count; at++) requests[at].Prediction?.Invoke(rows);
        }

        /// <summary>A snapshot comes before the outcomes of the calls that it shows, so it may show any that were sent.</summary>
        public void DropSentPredictions()
        {
            for (int at = 0; at < Sent; at++) requests[at].Prediction = null;
        }

        public void NoteSaved()
        {
            foreach (var request in requests)
            {
                request.WasSaved = true;
                if (request.HasNumber) request.SavedOn ??= DateTime.UtcNow;
                // A restart could not find its outcome, so it must not run.
                else if (IsLimited && request.Intent == Intent.Run) request.Intent = Intent.ReportOverloaded;
            }
        }

        /// <summary>Throws if the world has lost a request.</summary>
        public void Check(Welcome welcome)
        {
            // The node finds an erased outcome only up to the Hello's `settled`, and a save's may be lower.
            var toSend = requests.Where(request => request.Id.Sequence >= welcome.NextSequence);
            if (toSend.Where((request, at) => request.Id.Sequence != welcome.NextSequence + (ulong)at).Any())
                throw new ConnectionException(EndReason.OtherWorld, "the world has lost an outcome");
        }

        public void Welcomed(Welcome welcome, Catalog catalog)
        {
            foreach (var request in requests)
            {
                request.Owner ??= stream.Player;
                if (stream.Player != null && request.Owner != stream.Player) request.Cancel();
                if (request.HasNumber) request.Welcomed(welcome, catalog);
            }
            Sent = requests.Count(request => request.HasNumber && request.Id.Sequence < welcome.NextSequence);
            NumberHeld();
        }

        /// <summary>After a Welcome: whether a request's outcome was let go since its save.</summary>
        public bool HasForgotten => requests.Exists(request => request.HasNumber && stream.HasForgotten(request.Id.Sequence));

        /// <summary>Another client keeps the stream, so what the calls did there has to be looked up.</summary>
        public void ShutOut()
        {
            foreach (var request in requests.Where(request => request.HasNumber))
            {
                request.MayHaveRun |= request.SavedOn != null;
                if (request.MayHaveRun && request.HasOwnId && !request.IsIdTaken)
                    request.MarkToLookUp = request.Mark;
            }
        }

        /// <summary>
        /// The Hello's stream cannot be had. `isGone` if a node has said so, as it also does to another player. Each call that
        /// may have run there keeps its place on the next stream by a cancellation, so it finishes only once the cache shows
        /// what it did.
        /// </summary>
        public void StreamRefused(bool isGone)
        {
            // Unless the stream has expired, a twin may have run a saved call, however new the save is.
            foreach (var request in requests.Where(request => !request.MayHaveRun && request.SavedOn != null))
            {
                if (!isGone || stream.Player == null) request.ReportUnknown();
            }
            foreach (var request in requests.TakeWhile(request => request.IsInDoubt))
            {
                request.MayHaveRun = true;
                request.ReportUnknown();
            }
        }

        /// <summary>The rows by which the game chose its calls may have been erased, so none of them is to run.</summary>
        public void HistoryLost()
        {
            foreach (var request in requests)
            {
                if (request.HasNumber) request.ReportUnknown();
                else request.Cancel();
            }
        }

        public void LoseStream() => requests.ForEach(request => (request.Id, request.SavedOn) = (default, null));

        public void NoteReadingAhead() => requests.ForEach(request => request.HasReadAhead = true);

        /// <summary>At a switch of players. No node has said whose these are, and none will.</summary>
        public void CancelUnowned()
        {
            foreach (var request in requests.Where(request => request.Owner == null && !request.HasNumber)) request.Cancel();
        }

        public void CancelAll() => requests.ForEach(request => request.Cancel());

        /// <summary>
        /// Lets go of those who wait. A call that they were told of no outcome for must not run later, so it is cancelled. It
        /// stays pending, for a save or a reconnect to tell whether a copy had got through.
        /// </summary>
        public void Stop(ConnectionException error)
        {
            foreach (var request in requests)
            {
                if (request.Settle != null || error.Reason == EndReason.Closed) request.Cancel();
                request.Settle?.Invoke(null, error);
            }
        }
    }
}
