//! Later versions of the game, with an event and an enum.

macro_rules! version {
    ($name:ident, [$($variant:ident),+], $extra:ident) => {
        pub mod $name {
            use worldkeep_module::prelude::*;

            #[data]
            pub enum Kind {
                $($variant),+
            }

            #[table(public)]
            pub struct Online {
                #[key]
                pub player: Identity,
            }

            #[table(public)]
            pub struct Note {
                #[key]
                pub id: u32,
                pub text: Vec<u8>,
            }

            #[table(public)]
            pub struct Item {
                #[key]
                pub id: u32,
                pub kind: Kind,
            }

            #[event(public)]
            pub struct Shout {
                pub loudness: u64,
            }

            #[event(public)]
            pub struct $extra {
                pub id: u32,
            }

            #[event(public)]
            pub struct Greeting {
                pub player: u64,
            }

            fn connect(cx: &Context) -> Result<()> {
                let player = cx.caller().0[0].into();
                cx.emit(&Greeting { player });
                Ok(())
            }

            #[call]
            pub fn shout_and_fill(cx: &Context, loudness: u64, notes: u32) {
                cx.emit(&Shout { loudness });
                for id in 0..notes {
                    cx.upsert(&Note { id, text: vec![0] });
                }
            }

            module! {
                tables: [Note, Online, Item, Shout, Greeting, $extra],
                calls: [ShoutAndFill],
                connect: connect,
            }
        }
    };
}

version!(first, [Sword, Shield], Rain);
version!(shouting, [Sword, Shield], Snow);

/// Its shouts are rows.
pub mod earlier {
    use worldkeep_module::prelude::*;

    #[table(public)]
    pub struct Note {
        #[key]
        pub id: u32,
        pub text: Vec<u8>,
    }

    #[table(public)]
    pub struct Shout {
        #[key]
        pub loudness: u64,
    }

    module! {
        tables: [Note, Shout],
    }
}
