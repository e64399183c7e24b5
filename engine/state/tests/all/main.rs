mod format;
mod history;
mod inputs;
mod model;
mod transactions;
