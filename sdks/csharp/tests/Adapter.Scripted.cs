using System;
using System.Collections.Generic;
using System.Linq;

namespace Worldkeep.Tests
{
    // For `compare-sdk`: a clock that stands still, and a link that the commands work.
    internal sealed partial class Adapter
    {
        private sealed class ScriptedSocket : IPolledSocket
        {
            public readonly Queue<byte[]> Frames = new Queue<byte[]>();

            public ScriptedSocket() => Print("dialled", new JsonObject());

            public PolledSocketState State { get; set; }

            public bool TryReceive(out ArraySegment<byte> message)
            {
                message = Frames.Count > 0 ? new ArraySegment<byte>(Frames.Dequeue()) : default;
                return message.Array != null;
            }

            public void Send(ArraySegment<byte> message) => Print("sent", new JsonObject { ["bytes"] = Hex.Format(message.ToArray()) });

            public void Close() { }
        }

        /// <summary>The only call of bindings that the runner has made up. Its types and values travel encoded.</summary>
        private CallView Describe(JsonObject call)
        {
            Codec<byte[]> Encoded(string part)
            {
                var type = WireType.Read(new Reader(Hex.Parse((string)call[part])));
                var values = Dynamic.CodecOf(type);
                return new Codec<byte[]>(type, reader => values.Encode(values.Read(reader)), (writer, bytes) => writer.Raw(bytes));
            }
            var def = new CallDef<byte[], byte[], byte[]>(
                (string)call["name"], Encoded("arguments"), Encoded("value"), Encoded("error"), (string)call.Get("was"));
            JsonObject ShowEncoded(Outcome<byte[], byte[]> outcome) => new JsonObject
            {
                ["outcome"] = outcome.Kind.ToString().ToLowerInvariant(),
                ["offset"] = outcome.Kind == OutcomeKind.Committed ? outcome.Offset : null,
                ["refusal"] = outcome.Refusal,
                ["value"] = outcome.Kind == OutcomeKind.Committed ? Hex.Format(outcome.Value) : null,
                ["error"] = outcome.Kind == OutcomeKind.Rejected ? Hex.Format(outcome.Error) : null,
            };
            return new CallView
            {
                Make = command => client.Call(def, Hex.Parse((string)command["arguments"]), Convert.ToUInt64(command.Get("label"))),
                LookUp = request => Answer("found", client.Lookup(request, def), ShowEncoded),
                Show = outcome => ShowEncoded(outcome.As(def)),
            };
        }

        public static void RunScripted()
        {
            Clock.Watch.Stop();
            Clock.StartedOn = () => 0;
            (Adapter adapter, ScriptedSocket socket) = (null, null);
            while (Console.ReadLine() is string line)
            {
                var command = (JsonObject)Json.Parse(line);
                switch (command["do"])
                {
                    case "start": adapter = new Adapter(command, _ => socket = new ScriptedSocket()); break;
                    case "open": socket.State = PolledSocketState.Open; break;
                    case "frame": socket.Frames.Enqueue(Hex.Parse((string)command["bytes"])); break;
                    case "cut": socket.State = PolledSocketState.Closed; break;
                    default: adapter.Obey(command); break;
                }
                for (int frame = 0; frame < 2; frame++) adapter.client.Poll(TimeSpan.FromSeconds(1));
                Print("done", new JsonObject());
            }
        }
    }
}
