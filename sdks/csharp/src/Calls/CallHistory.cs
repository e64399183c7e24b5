using System;
using System.Globalization;
using System.Linq;

namespace Worldkeep
{
    /// <summary>What the world's versions of a call tell about a result that was saved for or looked up, which other bindings may read.</summary>
    internal sealed class CallHistory
    {
        private const string UntilMark = "until:";

        /// <summary>The one with the result's id, unless that is gone.</summary>
        private readonly Signature own;
        private readonly Signature current;
        /// <summary>Those that it may have run in instead.</summary>
        private readonly Signature[] later;
        private readonly bool hasId;

        /// <param name="versions">The current one first.</param>
        /// <param name="hasFloated">It ran in the version `id`, and not in a later one.</param>
        public CallHistory((uint Id, Signature Types)[] versions, uint? id, bool hasFloated)
        {
            (current, own, hasId) = (versions[0].Types, Array.Find(versions, it => it.Id == id).Types, id != null);
            later = versions.TakeWhile(it => !hasFloated && it.Id != id).Select(it => it.Types).ToArray();
        }

        /// <summary>
        /// A publish that reorders unnamed fields leaves the call none of its ids. So a result under an id that is left has the
        /// present order, and any other may have a former one.
        /// </summary>
        public bool IsReorderedFor(Signature reader)
        {
            var former = Array.FindAll(current.Gone, Crossing.IsFormerOrder);
            return hasId && former.Length > 0 && reader.Orders?.Length > 0 && former.Any(reader.Orders.Contains) == (own != null);
        }

        /// <summary>Whether it may have run in a later version, whose result the world cut down to `written`. An error has no offset.</summary>
        public bool MayBeCut(WireType written, byte[] result, ulong? offset) =>
            !(offset <= CurrentUntil) && later.Any(it => Narrowing.MayHaveLost(written, offset == null ? it.Error : it.Value, result));

        /// <summary>An offset up to which its version was the current one. Release 0.4.0 noted none.</summary>
        private ulong? CurrentUntil => own?.Gone.FirstOrDefault(it => it.StartsWith(UntilMark, StringComparison.Ordinal)) is string mark
            && ulong.TryParse(mark.Substring(UntilMark.Length), NumberStyles.None, CultureInfo.InvariantCulture, out ulong offset) ? offset : (ulong?)null;
    }
}
