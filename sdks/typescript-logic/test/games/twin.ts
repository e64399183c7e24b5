// A game that does whatever its caller asks, with every function that logic has. twin/src/lib.rs is the same.

import {
  type Conflict,
  call,
  cx,
  ensure,
  event,
  game,
  type Identity,
  type Infer,
  job,
  reject,
  requestKey,
  seconds,
  secret,
  t,
  table,
  text,
} from "worldkeep-logic";

export const Item = table("item", {
  columns: { id: t.u32, shelf: t.u8, price: t.i64, label: t.option(t.string) },
  key: "id",
  indexes: {
    id: { unique: true, ordered: true },
    shelf: {},
    label: { unique: true },
    ranking: { on: ["shelf", "price"], ordered: true },
  },
  grid: { on: ["id", "price"], size: 4, per: "shelf" },
  public: true,
});
export type Item = Infer<typeof Item>;

export const Note = table("note", {
  columns: { owner: t.identity, number: t.u64, text: t.string },
  key: ["owner", "number"],
  rule: "owner = :viewer",
});

export const Shout = event("shout", { columns: { text: t.string }, public: true });

const Mood = t.enum("Mood", { Calm: t.unit, Hunting: t.struct({ prey: t.u32 }), Named: t.string });

export const Sample = table("sample", {
  columns: {
    id: t.u8,
    flag: t.bool,
    small: t.u16,
    medium: t.u32,
    large: t.u64,
    tiny_signed: t.i8,
    medium_signed: t.i32,
    large_signed: t.i64,
    real: t.f64,
    text: t.string,
    bytes: t.bytes,
    time: t.timestamp,
    span: t.duration,
    who: t.identity,
    maybe: t.option(t.option(t.u32)),
    places: t.list(t.struct("Place", { x: t.f32, y: t.i16.default(7) })),
    corners: t.array(t.u8, 3),
    moods: t.list(t.option(Mood)),
  },
  key: "id",
});

const Edge = t.option(t.struct("Edge", { value: t.i64, exclusive: t.bool }));
const Part = t.struct("Part", {
  shelf: t.u8,
  lower: Edge,
  upper: Edge,
  descending: t.bool,
  skip: t.u32,
  limit: t.u32,
  id: t.u32,
});

const Area = t.struct("Area", { shelf: t.u8, x: t.f64, y: t.f64, reach: t.f64 });

const Step = t.enum("Step", {
  Get: t.u32,
  Require: t.u32,
  Insert: Item.row,
  Update: Item.row,
  Upsert: Item.row,
  TryInsert: Item.row,
  TryUpdate: Item.row,
  Delete: t.u32,
  All: t.unit,
  Filter: t.u8,
  Find: t.option(t.string),
  Scan: Part,
  SkipIds: t.u64,
  Write: t.string,
  Erase: t.u64,
  Shout: t.string,
  Draw: t.u32,
  Circumstances: t.unit,
  After: t.duration,
  Every: t.duration,
  CatchUp: t.duration,
  Reprice: t.i64,
  Cancel: t.u64,
  Fetch: t.string,
  EndOthers: t.unit,
  EndAll: t.unit,
  Log: t.string,
  Reject: t.string,
  Throw: t.unit,
  Loop: t.unit,
  Within: Area,
  InBox: Area,
});
export type Step = Infer<typeof Step>;

const Answer = t.struct("Answer", {
  items: t.list(Item.row),
  numbers: t.list(t.option(t.u64)),
  text: t.option(t.string),
});
type Answer = Infer<typeof Answer>;

export const play = call(
  "play",
  { takes: { steps: t.list(Step) }, returns: t.list(Answer) },
  ({ steps }) =>
    steps.map((step) => {
      const answer: Answer = { items: [], numbers: [], text: null };
      take(step, answer);
      return answer;
    }),
);

function take(step: Step, answer: Answer): unknown {
  const by = cx.caller();
  const items = (...all: (Item | undefined)[]) =>
    answer.items.push(...all.filter((it) => it !== undefined));
  const numbers = (...all: (number | bigint | boolean | undefined)[]) =>
    answer.numbers.push(...all.map((it) => (it === undefined ? null : BigInt(it))));
  const byId = (left: Item, right: Item) => left.id - right.id;
  const conflict = (it: Conflict | undefined) => {
    answer.text = it?.tag === "NotUnique" ? `NotUnique("${it.value}")` : (it?.tag ?? null);
  };
  switch (step.tag) {
    case "Get":
      return [items(Item.get(step.value)), numbers(Item.contains(step.value))];
    case "Require":
      return items(Item.require(step.value));
    case "Insert":
      return Item.insert(step.value);
    case "Update":
      return Item.update(step.value);
    case "Upsert":
      return Item.upsert(step.value);
    case "TryInsert":
      return conflict(Item.tryInsert(step.value));
    case "TryUpdate":
      return conflict(Item.tryUpdate(step.value));
    case "Delete":
      return numbers(Item.delete(step.value));
    case "All":
      return [items(...Item.all().sort(byId)), numbers(Item.count())];
    case "Filter":
      return items(...Item.by.shelf.filter(step.value).sort(byId));
    case "Within": {
      const { shelf, x, y, reach } = step.value;
      return items(...Item.grid.within([x, y], reach, shelf).sort(byId));
    }
    case "InBox": {
      const { shelf, x, y, reach } = step.value;
      return items(...Item.grid.inBox([x, y], [x + reach, y + 3], shelf).sort(byId));
    }
    case "Find":
      return [
        items(Item.by.label.find(step.value)),
        numbers(Item.by.label.filter(step.value).length),
      ];
    case "Scan": {
      const { shelf, lower, upper, descending, skip, limit, id } = step.value;
      const some = Item.by.ranking
        .scan()
        .with(shelf)
        .range({
          ...(lower && { [lower.exclusive ? "above" : "atLeast"]: lower.value }),
          ...(upper && { [upper.exclusive ? "below" : "atMost"]: upper.value }),
        });
      const scan = (descending ? some.descending() : some).skip(skip).limit(limit);
      items(...scan.rows(), scan.nth(1), scan.first(), ...Item.by.ranking.scan().limit(2));
      return numbers(scan.count(), scan.rankOf(id));
    }
    case "SkipIds":
      return Note.skipIds(step.value);
    case "Write":
      return numbers(write(by, step.value));
    case "Erase":
      return numbers(Note.delete(by, step.value));
    case "Shout":
      return Shout.emit({ text: step.value });
    case "Draw": {
      const drawn = [
        Math.floor(Math.random() * (2 ** 32 - 1)),
        cx.random(),
        cx.randomBelow(step.value),
      ];
      cx.shuffle(drawn);
      return numbers(...drawn);
    }
    case "Circumstances":
      answer.text = cx.claim("email") ?? null;
      numbers(cx.isAdmin(), cx.isOnline(by), cx.timer() !== undefined);
      return numbers(cx.now(), cx.session(), ...cx.otherSessions(by));
    case "After":
      return numbers(cx.after(step.value, tick, { by }));
    case "Every":
      return numbers(cx.every(step.value, tick, { by }));
    case "CatchUp":
      return numbers(
        cx.schedule(cx.now(), { period: step.value, missed: "catchUp" }, tick, { by }),
      );
    case "Reprice":
      return numbers(cx.at(cx.now(), reprice, { by: step.value }));
    case "Cancel":
      return numbers(cx.cancel(step.value));
    case "Fetch": {
      const request = {
        url: "https://store.example/buy?a=1#top",
        query: { word: step.value },
        form: { "the word": step.value, key: secret("KEY") },
        headers: { Authorization: text`Bearer ${secret("KEY")}`, "x-key": requestKey() },
        retryFor: seconds(30),
      };
      return numbers(cx.fetch(request, answered, { by }));
    }
    case "EndOthers":
      return cx.otherSessions(by).map((it) => cx.endSession(it, "older"));
    case "EndAll":
      return cx.endSessions(by, "all");
    case "Log":
      return console.warn(step.value);
    case "Reject":
      return reject(step.value);
    case "Throw":
      throw new Error("as asked");
    case "Loop":
      for (;;);
  }
}

function write(owner: Identity, text: string): bigint {
  const number = Note.nextId();
  Note.insert({ owner, number, text });
  return number;
}

const tick = call("tick", { takes: { by: t.identity }, access: "timer" }, ({ by }) => {
  const timer = cx.timer() ?? reject("no timer");
  write(by, `timer ${timer.id} was due at ${timer.due}`);
});

const repriced = call("repriced", { takes: { by: t.i64 }, access: "timer" }, ({ by }) =>
  Shout.emit({ text: `repriced by ${by}` }),
);

/** A price of 13 stops the pass. */
const reprice = job(
  "reprice",
  { index: Item.by.id, rows: 2, takes: { by: t.i64 }, afterwards: repriced, deadlineMs: 100 },
  (item, { by }) => {
    const timer = cx.timer();
    if (timer && item.price === 13n) cx.cancel(timer.id);
    Item.update({ ...item, price: item.price + by });
  },
);

const answered = call("answered", { takes: { by: t.identity }, access: "timer" }, ({ by }) => {
  const it = cx.response();
  write(by, it.error ?? `${it.ok} ${it.status} ${it.header("X-Price") ?? "-"} ${it.text()}`);
});

export const keep = call(
  "keep",
  { takes: { sample: Sample.row }, returns: Sample.row },
  ({ sample }) => {
    Sample.upsert(sample);
    return Sample.require(sample.id);
  },
);

export const refuse = call(
  "refuse",
  { takes: { mood: Mood }, error: Mood, access: "admin", writesMib: 1 },
  ({ mood }) => reject(Mood, mood),
);

export default game({
  tables: [Item, Note, Shout, Sample],
  calls: [play, tick, reprice, repriced, answered, keep, refuse],
  init() {
    write("0".repeat(32), "init");
  },
  connect() {
    ensure(cx.claim("banned") === undefined, "you are banned");
    write(cx.caller(), "connect");
  },
  startSession() {
    const device = cx.claim("device") ?? "";
    ensure(device !== "toaster", "not on a toaster");
    write(cx.caller(), `session ${device}`);
  },
  disconnect() {
    write(cx.caller(), "disconnect");
  },
});
