using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;
using Bindings;

namespace Worldkeep.Tests
{
    /// <summary>The client, driven by JSON lines, for the conformance suite.</summary>
    internal sealed partial class Adapter
    {
        private struct Purse
        {
            public uint Id;
            public long Gold;
        }

        private static readonly TableDef<Purse, uint> Purses = new TableDef<Purse, uint>(
            "account", Codec.U32, new[] { "id" }, Codec.U32.Field("id", (ref Purse it) => ref it.Id),
                Codec.I64.Field("gold", (ref Purse it) => ref it.Gold));

        /// <summary>What a handler throws on purpose.</summary>
        private sealed class Slip : Exception { }

        private sealed class TableView
        {
            public Func<IEnumerable<object>> Rows, Changes, Events;
            public Action<Query> Ask;
        }

        private sealed class CallView
        {
            public Action<JsonObject> Make;
            public Action<RequestId> LookUp;
            public Func<Outcome, JsonObject> Show;
        }

        private readonly Client client;
        private readonly bool hasDatagrams;
        /// <summary>Replaces the generated bindings' calls.</summary>
        private readonly CallView described;
        private readonly Dictionary<string, TableView> tables = new Dictionary<string, TableView>();
        private readonly Dictionary<string, CallView> calls = new Dictionary<string, CallView>();
        private readonly Stack<TaskCompletionSource<string>> tokenRequests = new Stack<TaskCompletionSource<string>>();

        public static void Run(Func<Uri, IPolledSocket> openSocket)
        {
            var lines = new BlockingCollection<string>();
            new Thread(() =>
            {
                var input = new StreamReader(Console.OpenStandardInput());
                while (input.ReadLine() is string line) lines.Add(line);
                lines.CompleteAdding();
            })
            { IsBackground = true }.Start();
            var adapter = new Adapter((JsonObject)Json.Parse(lines.Take()), openSocket);
            while (!lines.IsCompleted)
            {
                try
                {
                    adapter.client.PollUntil(() => lines.Count > 0, TimeSpan.FromMilliseconds(1));
                }
                catch (Exception error)
                    when (error is Slip || error is AggregateException all && all.InnerExceptions.All(it => it is Slip))
                {
                    Print("thrown", new JsonObject());
                }
                while (lines.TryTake(out string line)) adapter.Obey((JsonObject)Json.Parse(line));
            }
        }

        private Adapter(JsonObject options, Func<Uri, IPolledSocket> openSocket)
        {
            string bindings = (string)options.Get("bindings");
            hasDatagrams = openSocket == null;
            client = new Client(new ClientOptions
            {
                Nodes = ((object[])options["nodes"]).Cast<string>(),
                Token = (string)options["token"],
                FreshToken = options.Get("fresh_token") is true ? AskForToken : null,
                PreferredNode = (int?)(decimal?)options.Get("node"),
                Saved = options.Get("saved") is string saved ? Hex.Parse(saved) : null,
                OpenSocket = openSocket,
                RetryDelayMax = Clock.Watch.IsRunning ? new ClientOptions().RetryDelayMax : TimeSpan.Zero,
                SilenceMax = options.Get("silence_max_ms") is decimal ms ? TimeSpan.FromMilliseconds((double)ms) : new ClientOptions().SilenceMax,
                Presence = options.Get("presence") is not false,
                ManualAcknowledge = options.Get("manual_acknowledge") is true,
                Tables = bindings switch { "none" => new TableDef[0], "gold_only" => new TableDef[] { Purses }, _ => Tables.All },
            });
            if (bindings == "gold_only") Add(Purses);
            if (bindings == null) AddGeneratedTables();
            if (bindings != "none") AddGeneratedCalls();
            if (options.Get("described") is JsonObject call) described = Describe(call);
            if (options.Get("throwing_handler") is true)
            {
                client.Updated += _ => throw new Slip();
                client.Finished += _ => throw new Slip();
            }
            client.Updated += update => Print(update.Cause.ToString().ToLowerInvariant(), new JsonObject
            {
                ["offset"] = update.Offset,
                ["time_ms"] = update.Time.Micros / 1000,
                ["tag"] = Hex.Format(update.Tag),
                ["own"] = update.Call != null,
                ["lacks_events"] = update.LacksEvents,
                ["changes"] = client.Cache.TableNames.SelectMany(name => TableNamed(name).Changes()),
                ["events"] = client.Cache.TableNames.SelectMany(name => TableNamed(name).Events()),
            });
            client.Updated += update =>
            {
                if (update.Call == null || options.Get("save_in_updates") is not true) return;
                Obey(new JsonObject { ["do"] = "save" });
                client.Acknowledge();
            };
            client.Finished += outcome =>
            {
                var fields = outcome.Name == "" ? Show(outcome, Request.Publish) : CallNamed(outcome.Name).Show(outcome);
                (fields["request"], fields["label"], fields["cache_offset"]) =
                    (outcome.Request, outcome.Label, client.Cache.Offset);
                Print("finished", fields);
            };
            client.Connected += () => Print("connected", new JsonObject { ["node"] = client.Node });
            client.Resumed += () => Print("resumed", new JsonObject());
            client.QuerySuspended += error => Print("suspended", Show(error));
            client.QueryRestored += id => Print("restored", new JsonObject { ["query"] = id });
            client.Disconnected += reason => Print("disconnected", Show(reason));
            client.Stopped += reason => Print("stopped", Show(reason));
            void Save() => Obey(new JsonObject { ["do"] = "save" });
            if (options.Get("save_on") is "finished") client.Finished += _ => Save();
            if (options.Get("save_on") is "connected") client.Connected += Save;
        }

        private Task<string> AskForToken()
        {
            var request = new TaskCompletionSource<string>();
            tokenRequests.Push(request);
            Print("asked", new JsonObject());
            return request.Task;
        }

        private void AddGeneratedTables()
        {
            Add(Tables.Account);
            Add(Tables.Receipt);
            Add(Tables.Bell);
            Add(Tables.Note);
            Add(Tables.Sample);
            Add(Tables.Troop);
            Add(Tables.Pet);
        }

        private void AddGeneratedCalls()
        {
            foreach (var (name, view) in new[]
            {
                View(Calls.Open), View(Calls.Remove), View(Calls.Relocate), View(Calls.Transfer), View(Calls.Crash),
                View(Calls.Post), View(Calls.March), View(Calls.Ring),
                View(Calls.WriteNote), View(Calls.Keep), View(Calls.Reset), View(Calls.ThrowOut), View(Calls.Appraise),
                View(Calls.Train), View(Calls.Buy),
            }) calls.Add(name, view);
        }

        private void Obey(JsonObject command)
        {
            switch (command["do"])
            {
                case "change":
                    var change = new QueryChange();
                    change.Drop.AddRange((command.Get("drop") as object[] ?? new object[0]).Select(Convert.ToUInt32));
                    foreach (var query in command.Get("set") as JsonObject ?? new JsonObject())
                        change.Set[uint.Parse(query.Key)] = ToQuery(query.Value);
                    Answer("changed", client.ChangeQueries(change), _ => new JsonObject { ["error"] = null });
                    break;
                case "query":
                    var asked = ToQuery(command["query"]);
                    if (asked.Text.Contains("COUNT")) Answer("rows", client.Query(asked), it => new JsonObject { ["rows"] = it.Rows.Select(NumbersOf) });
                    else TableNamed(Regex.Match(asked.Text, @"FROM (\w+)").Groups[1].Value).Ask(asked);
                    break;
                case "list":
                    uint list = Convert.ToUInt32(command["query"]);
                    Print("list", new JsonObject
                    {
                        ["rows"] = command.Get("as") == null
                            ? client.Cache.List(list).Select(NumbersOf)
                            : client.Cache.List(list, Purses).Select(row => Json.From(Purses.Row, row)),
                        ["count"] = client.Cache.Count(list),
                    });
                    break;
                case "call":
                    CallNamed((string)command["name"]).Make(command);
                    if (command.Get("save") is true) Obey(new JsonObject { ["do"] = "save" });
                    if (command.Get("close") is true) client.Close();
                    break;
                case "lookup": CallNamed((string)command["name"]).LookUp(RequestId.Parse((string)command["request"])); break;
                case "publish": client.Publish(Hex.Parse((string)command["module"]), new[] { (string)command["consent"] }); break;
                case "token": client.Token = (string)command["token"]; break;
                case "answer": tokenRequests.Pop().SetResult((string)command["token"]); break;
                case "save":
                    Print("saved", new JsonObject { ["saved"] = Hex.Format(client.Save()), ["token"] = client.Token });
                    break;
                case "report":
                    var rows = new JsonObject();
                    foreach (string name in client.Cache.TableNames) rows[name] = TableNamed(name).Rows();
                    var state = new JsonObject { ["node"] = client.Node, ["identity"] = client.Identity, ["tables"] = rows };
                    if (hasDatagrams) state["datagrams"] = client.UsesDatagrams;
                    Print("state", state);
                    break;
                case "acknowledge": client.Acknowledge(); break;
                case "reconnect": client.Reconnect(); break;
                case "close": client.Close(); break;
                default: throw new ArgumentException($"there is no command `{command["do"]}`");
            }
        }

        private void Add<TRow, TKey>(TableDef<TRow, TKey> def) where TRow : struct =>
            tables.Add(def.Name, View(client.Cache.Table(def), row => Json.From(def.Row, row), query => client.Query(def, query)));

        private TableView TableNamed(string name) => tables.TryGetValue(name, out var view)
            ? view
            : View(client.Cache.Dynamic(name), row => name.StartsWith("list ") ? NumbersOf(row) : Json.From(Dynamic.CodecOf(row.Type), row),
                client.Query);

        private static object NumbersOf(DynamicRow row)
        {
            var numbers = new JsonObject();
            foreach (var column in row.Type.Members.Where(it => it.Type.IsNumber)) numbers[column.Name] = Convert.ToDecimal(row[column.Name]);
            return numbers;
        }

        private static TableView View<TRow>(Table<TRow> table, Func<TRow, object> show, Func<Query, Pending<QueryRows<TRow>>> ask)
            where TRow : struct => new TableView
        {
            Rows = () => table.Rows.Select(show),
            Changes = () => table.Changes.Select(change => new JsonObject
            {
                ["table"] = table.Name,
                ["old"] = change.Kind == ChangeKind.Insert ? null : show(change.Old),
                ["new"] = change.Kind == ChangeKind.Delete ? null : show(change.New),
            }),
            Events = () => table.Events.Select(row => new JsonObject { ["table"] = table.Name, ["row"] = show(row) }),
            Ask = query => Answer("rows", ask(query), answer => new JsonObject { ["rows"] = answer.Rows.Select(show) }),
        };

        private CallView CallNamed(string name) =>
            described ?? (calls.TryGetValue(name, out var view) ? view : View(client.CallNamed(name)).View);

        private (string Name, CallView View) View<TArguments, TValue, TError>(CallDef<TArguments, TValue, TError> def) =>
            (def.Name, new CallView
        {
            Make = command =>
            {
                var call = client.Call(def, Json.To(def.Arguments, command["arguments"]), Convert.ToUInt64(command.Get("label")),
                    command.Get("expires_ms") is decimal millis ? TimeSpan.FromMilliseconds((double)millis) : null);
                if (command.Get("cancel") is true) call.Cancel();
            },
            LookUp = request => Answer("found", client.Lookup(request, def), found => Show(found, def)),
            Show = outcome => Show(outcome, def),
        });

        private static JsonObject Show<TArguments, TValue, TError>(Outcome untyped, CallDef<TArguments, TValue, TError> def)
        {
            var outcome = untyped.As(def);
            return new JsonObject
            {
                ["outcome"] = outcome.Kind == OutcomeKind.IdTaken ? "id_taken" : outcome.Kind.ToString().ToLowerInvariant(),
                ["offset"] = outcome.Offset,
                ["refusal"] = outcome.IsExpired ? "Expired" : (object)outcome.Refusal,
                ["value"] = outcome.Kind == OutcomeKind.Committed ? Json.From(def.Value, outcome.Value) : null,
                ["error"] = outcome.Kind == OutcomeKind.Rejected ? Json.From(def.Error, outcome.Error) : null,
            };
        }

        private static JsonObject Show(QueryException error) =>
            new JsonObject { ["error"] = error.Kind, ["query"] = error.Query, ["message"] = error.Message };

        private static JsonObject Show(ConnectionException error) => new JsonObject
        {
            ["reason"] = error.Reason switch
            {
                EndReason.NodeSilent => "silent",
                >= EndReason.Network => error.Reason.ToString().ToLowerInvariant(),
                _ => error.Reason.ToString(),
            },
            ["denial"] = error.Reason == EndReason.Denied ? error.Detail : null,
            ["message"] = error.Message,
        };

        private static Query ToQuery(object json) => json is not JsonObject query
            ? (string)json
            : (query.Get("parameters") as JsonObject ?? new JsonObject()).Aggregate(
                query.Get("list") is true ? Query.List((string)query["text"]) : new Query((string)query["text"]),
                (bound, parameter) => parameter.Value switch
            {
                string text => bound.Bind(parameter.Key, text),
                decimal number => bound.Bind(parameter.Key, (long)number),
                JsonObject typed when typed.Get("u64") is string digits => bound.Bind(parameter.Key, ulong.Parse(digits)),
                JsonObject list when list.Get("numbers") is decimal count =>
                    bound.Bind(parameter.Key, Codec.List(Codec.I32), Enumerable.Range(1000, (int)count).ToArray()),
                var typed => bound.Bind(parameter.Key, Identity.Parse((string)((JsonObject)typed)["identity"])),
            });

        private static void Answer<T>(string kind, Pending<T> pending, Func<T, JsonObject> show) =>
            pending.OnCompleted(() => Print(kind, pending.Error is QueryException error ? Show(error) : show(pending.Result)));

        private static void Print(string kind, JsonObject fields)
        {
            fields["event"] = kind;
            Console.WriteLine(Json.Format(fields));
        }
    }
}
