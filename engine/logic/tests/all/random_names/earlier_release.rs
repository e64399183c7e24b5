//! Publishes as 0.3.0 did, which kept no ledger, and remembered a nested rename without its path.

use crate::rig::Rig;
use worldkeep_logic::Logic;
use worldkeep_schema::{Field, Type};

#[derive(Default)]
pub struct EarlierRelease {
    renames: Vec<String>,
}

impl EarlierRelease {
    pub fn publish(&mut self, rig: &mut Rig, logic: Box<dyn Logic>) {
        rig.publish_without_ledger(logic);
        // Each table of a random game is a call too, with the same fields.
        for call in &rig.world.schema().calls {
            let table = rig.world.schema().table_named(&call.name).unwrap().id;
            let scopes = [
                format!("columns of {table}"),
                format!("parameters of {}", call.name),
            ];
            let inner_scopes = [format!("inside {table}"), "inside calls".into()];
            self.remember(&["tables".into(), "calls".into()], &call.was, &call.name);
            for Field { name, was, ty, .. } in &call.parameters {
                self.remember(&scopes, was, name);
                self.remember_inside(&inner_scopes, ty);
            }
        }
        rig.replace_facts("renamed ", &self.renames);
    }

    fn remember(&mut self, scopes: &[String; 2], was: &Option<String>, name: &str) {
        for scope in scopes {
            (self.renames).extend(was.iter().map(|was| format!("{scope} {was} {name}")));
        }
    }

    fn remember_inside(&mut self, scopes: &[String; 2], ty: &Type) {
        if let Type::Struct(inner) | Type::Enum(inner) = ty {
            (inner.fields.iter()).for_each(|it| self.remember(scopes, &it.was, &it.name));
        }
        (ty.children().into_iter()).for_each(|it| self.remember_inside(scopes, it));
    }
}
