using System;
using System.Collections.Concurrent;
using System.Linq;
using System.Text;
using System.Threading;
using Bindings;
using Worldkeep;

// Takes a token and the nodes' addresses. W, A, S and D move, and Q ends the game.
using var client = new Client(new ClientOptions { Token = args[0], Nodes = args.Skip(1), Tables = Tables.All });
var (runners, coins) = (client.Cache.Table(Tables.Runner), client.Cache.Table(Tables.Coin));
var (hasChanged, news) = (false, "");
client.Updated += _ => hasChanged = true;
var queries = new QueryChange { Set = { [0] = "SELECT * FROM runner", [1] = "SELECT * FROM coin" } };
client.Wait(client.ChangeQueries(queries), TimeSpan.FromMinutes(1));

var keys = new ConcurrentQueue<int>();
new Thread(ReadKeys) { IsBackground = true }.Start();

// In an engine, this is what each frame does.
for (; client.Status != Status.Stopped; Thread.Sleep(16))
{
    while (keys.TryDequeue(out int key))
    {
        if (key == 'q') client.Close();
        else if ("wsad".IndexOf((char)key) is int direction and >= 0) Move((Direction)direction);
    }
    client.Poll(TimeSpan.FromMilliseconds(2));
    if (hasChanged) Draw();
}
Console.WriteLine(client.StopReason.Message);
return client.StopReason.Reason == EndReason.Closed ? 0 : 1;

void Move(Direction direction)
{
    var step = client.Call(Calls.Step, new Step { Direction = direction });
    step.OnCompleted(() => (hasChanged, news) = (true, step.Error?.Message ?? step.Result.ToString()));
}

void Draw()
{
    hasChanged = false;
    if (client.Identity is not Identity id || !runners.TryGet(id, out var me) || !coins.TryGet(0, out var coin)) return;
    var field = Enumerable.Range(0, 12).Select(_ => new StringBuilder(new string('.', 12))).ToArray();
    foreach (var runner in runners.Rows) field[runner.At.Y][runner.At.X] = 'o';
    field[coin.At.Y][coin.At.X] = '$';
    field[me.At.Y][me.At.X] = '@';
    if (!Console.IsOutputRedirected) Console.Clear();
    foreach (var line in field) Console.WriteLine(line);
    Console.WriteLine($"You have {me.Coins} of {runners.Rows.Sum(runner => runner.Coins)} coins. {news}");
}

void ReadKeys()
{
    int Next() => Console.IsInputRedirected ? Console.Read() : Console.ReadKey(intercept: true).KeyChar;
    for (int key; (key = Next()) >= 0;) keys.Enqueue(key);
    keys.Enqueue('q');
}
