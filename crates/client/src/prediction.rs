//! The cache with the expected changes of pending calls on top. It is worked out afresh each time, so
//! it never has to be taken back.

use crate::Cache;
use crate::cache::decode_rows;
use std::any::{Any, TypeId};
use std::collections::BTreeMap;
use worldkeep_schema::Row;

pub(crate) type Prediction = Box<dyn Fn(&mut Predicted<'_>) + Send>;

/// The predicted rows of one table. `None` is one that is predicted to go.
type Layer<R> = BTreeMap<<R as Row>::Key, Option<R>>;

/// See [`Client::predicted`](crate::Client::predicted). Nothing that is done to it changes the cache.
pub struct Predicted<'a> {
    cache: &'a Cache,
    layers: BTreeMap<TypeId, Box<dyn Any>>,
}

impl<'a> Predicted<'a> {
    pub(crate) fn new(cache: &'a Cache) -> Self {
        let layers = BTreeMap::new();
        Predicted { cache, layers }
    }

    pub fn get<R: Row>(&self, key: &R::Key) -> Option<R> {
        match self.layer::<R>().and_then(|layer| layer.get(key)) {
            Some(predicted) => predicted.clone(),
            None => (self.cache.table::<R>().get(key).cloned()).or_else(|| {
                self.untyped::<R>()
                    .into_iter()
                    .find(|row| row.key() == *key)
            }),
        }
    }

    /// In no particular order.
    pub fn rows<R: Row>(&self) -> Vec<R> {
        let layer = self.layer::<R>();
        let cached = self
            .cache
            .table::<R>()
            .iter()
            .cloned()
            .chain(self.untyped());
        let kept = cached.filter(|row| layer.is_none_or(|it| !it.contains_key(&row.key())));
        let predicted = layer.into_iter().flat_map(|it| it.values().flatten());
        kept.chain(predicted.cloned()).collect()
    }

    pub fn upsert<R: Row>(&mut self, row: R) {
        self.layer_mut().insert(row.key(), Some(row));
    }

    /// Does nothing if there is no such row.
    pub fn update<R: Row>(&mut self, key: &R::Key, change: impl FnOnce(&mut R)) {
        if let Some(mut row) = self.get(key) {
            change(&mut row);
            self.delete::<R>(key);
            self.upsert(row);
        }
    }

    pub fn delete<R: Row>(&mut self, key: &R::Key) {
        self.layer_mut::<R>().insert(key.clone(), None);
    }

    fn layer<R: Row>(&self) -> Option<&Layer<R>> {
        self.layers.get(&TypeId::of::<R>())?.downcast_ref()
    }

    fn layer_mut<R: Row>(&mut self) -> &mut Layer<R> {
        let entry = self.layers.entry(TypeId::of::<R>());
        let layer = entry.or_insert_with(|| Box::new(Layer::<R>::new()));
        layer.downcast_mut().expect("a layer of its row type")
    }

    /// The table's rows if it is cached without a row type, as in the test kit.
    fn untyped<R: Row>(&self) -> Vec<R> {
        let rows = Vec::from_iter(self.cache.dynamic(R::TABLE).cloned());
        let decoded = rows.first().map(|first| decode_rows(first.shape(), &rows));
        decoded.and_then(Result::ok).unwrap_or_default()
    }
}
